import os
import uuid

import pytest


@pytest.fixture
def connection_string():
    return os.environ["STRAKE_CONNECTION_STRING"]


@pytest.fixture
def name():
    """A new name that is valid for a table, a queue or a container."""
    return "n" + uuid.uuid4().hex
