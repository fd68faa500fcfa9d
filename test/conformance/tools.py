"""Installs the clients that the suites need into a cache, each on first use."""

import functools
import hashlib
import json
import os
import re
import shutil
import subprocess
import sys
import tarfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
REPOSITORY = HERE.parents[1]
CACHE = Path(os.environ.get("STRAKE_CONFORMANCE_CACHE", REPOSITORY / ".cache" / "conformance"))

REQUIREMENTS = (HERE / "requirements.txt").read_text()
AZURE_CLI = "azure-cli==2.91.0"
RCLONE = "github.com/rclone/rclone@v1.76.1"
AZBLOB = "github.com/Azure/azure-sdk-for-go/sdk/storage/azblob@v1.8.4"
AZURITE = "azurite@3.35.0"
JAVASCRIPT_SDKS = ["@azure/data-tables@13.3.2", "@azure/storage-blob@12.32.0", "@azure/storage-queue@12.30.0"]
PINNED = {"python": REQUIREMENTS, "javascript": " ".join(JAVASCRIPT_SDKS), "go": AZBLOB}

# What is installed of each language's SDKs. A run puts newest_release here for its second pass.
release = dict(PINNED)


def _output(*command):
    return subprocess.check_output(command, text=True).strip()


def _newest_of_python(pin):
    name, version = pin.groups()
    betas = ["--pre"] if "b" in version else []  # Some SDKs have had no other release.
    listing = _output(sys.executable, "-m", "pip", "index", "versions", "--disable-pip-version-check", *betas, name)
    return name + "==" + re.match(r"\S+ \((.+)\)", listing)[1]


@functools.cache
def newest_release(language):
    """Returns what PINNED would hold if each of a language's SDKs were at the newest release that its registry has."""
    if language == "python":
        return re.sub(r"^(azure-\S+)==(\S+)$", _newest_of_python, REQUIREMENTS, flags=re.MULTILINE)
    names = [pin.rpartition("@")[0] for pin in PINNED[language].split()]
    if language == "javascript":
        return " ".join(f"{name}@{_output('npm', 'view', name, 'version')}" for name in names)
    return _output("go", "list", "-m", "-f", "{{.Path}}@{{.Version}}", f"{names[0]}@latest")


def _cached(name, recipe, install):
    """Returns a folder that install has filled. A changed recipe gets a new folder."""
    folder = CACHE / f"{name}-{hashlib.sha256(recipe.encode()).hexdigest()[:8]}"
    finished = folder / ".installed"
    if not finished.exists():
        print(f"installing {name}", flush=True)
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(parents=True)
        install(folder)
        finished.touch()
    return folder


def _run(*command, **options):
    subprocess.run(command, check=True, **options)


def _virtual_environment(name, requirements):
    def install(folder):
        _run(sys.executable, "-m", "venv", folder)
        (folder / "requirements.txt").write_text(requirements)
        _run(folder / "bin/pip", "install", "-q", "--disable-pip-version-check", "-r", folder / "requirements.txt")

    return _cached(name, requirements, install) / "bin"


def python():
    """Returns an interpreter that has the Python SDKs and pytest."""
    return _virtual_environment("python", release["python"]) / "python"


def az():
    """Returns the Azure CLI, which pins SDKs of its own and so is kept apart."""
    return _virtual_environment("az", AZURE_CLI) / "az"


def rclone():
    def install(folder):
        _run("go", "install", RCLONE, env={**os.environ, "GOBIN": str(folder)})

    return _cached("rclone", RCLONE, install) / "rclone"


def azblob_tests():
    """Returns the Go Blob SDK's source, and a folder with the test program of each of its public packages."""
    source = Path(json.loads(subprocess.check_output(["go", "mod", "download", "-json", release["go"]]))["Dir"])
    packages = [".", "./appendblob", "./blob", "./blockblob", "./container", "./lease", "./pageblob", "./service"]
    return source, _cached("azblob", release["go"], lambda folder: _run("go", "test", "-c", "-o", f"{folder}/", *packages, cwd=source))


def _node_packages(name, packages):
    return _cached(name, " ".join(packages), lambda folder: _run("npm", "install", "--silent", "--prefix", folder, *packages))


def javascript():
    """Returns a folder in which scripts can import the JavaScript SDKs."""
    return _node_packages("javascript", release["javascript"].split())


def azurite():
    return _node_packages("azurite", [AZURITE]) / "node_modules/.bin/azurite"


def sdk_tests(package):
    """Returns the tests folder of a Python SDK's source distribution."""
    pinned = next(line for line in release["python"].splitlines() if line.startswith(package + "=="))

    def install(folder):
        _run(python(), "-m", "pip", "download", "-q", "--disable-pip-version-check", "--no-deps",
             "--no-binary", package, "--dest", folder, pinned)
        with tarfile.open(next(folder.glob("*.tar.gz"))) as archive:
            archive.extractall(folder, filter="data")

    return next(_cached(package, pinned, install).glob("*/tests"))
