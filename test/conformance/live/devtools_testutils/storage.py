"""The helpers that the Blob and Queue tests expect of their base class."""

import io
import logging
import math
import random
import string

from . import ACCOUNT, KEY, AzureRecordedTestCase, endpoint


class StorageRecordedTestCase(AzureRecordedTestCase):
    def account_url(self, account, service):
        return endpoint(account, service)

    def get_credential(self, *args, **kwargs):
        """The tests of checksums sign in with Entra ID only for convenience, so they get the key."""
        if type(self).__name__ == "TestStorageContentValidation":
            return {"account_name": ACCOUNT, "account_key": KEY}
        return super().get_credential(*args, **kwargs)

    def get_datetime_variable(self, _variables, _name, value):
        return value

    def get_random_bytes(self, size):
        return random.randbytes(size)

    def get_random_text_data(self, size):
        return "".join(random.choices(string.ascii_letters + " ", k=size))

    def assertNamedItemInContainer(self, items, name):
        assert name in [item if isinstance(item, str) else item["name"] for item in items]

    def assert_upload_progress(self, size, chunk_size, progress, unknown_size=False):
        assert len(progress) == math.ceil(size / chunk_size)
        assert all(total == (None if unknown_size else size) for _, total in progress)

    def assert_download_progress(self, size, chunk_size, first_size, progress):
        assert len(progress) == 1 + math.ceil(max(0, size - first_size) / chunk_size)
        assert all(total == size for _, total in progress[1:])  # The first request only learns the size.


class LogCaptured:
    """Collects what the SDK logs."""

    def __init__(self, _test_case=None):
        self.logger = logging.getLogger("azure.storage")
        self.handler = logging.StreamHandler(io.StringIO())

    def __enter__(self):
        self.logger.setLevel(logging.DEBUG)
        self.logger.addHandler(self.handler)
        return self.handler.stream

    def __exit__(self, *_):
        self.logger.removeHandler(self.handler)
        self.logger.setLevel(logging.NOTSET)


def _unchanged():
    """Would pass pytest's parameters through the other decorators, which here do that themselves."""
    return lambda test: test


GenericTestProxyParametrize1 = GenericTestProxyParametrize2 = _unchanged
