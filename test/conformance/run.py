"""Runs other people's clients against a cluster. See README.md."""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from functools import partial
from pathlib import Path
from xml.etree import ElementTree

import hadoop
import tools

LOGS = tools.CACHE / "logs"
START_SECONDS = 60
PYTHONPATH = {"PYTHONPATH": os.pathsep.join(str(tools.HERE / folder) for folder in ("live", "plugins"))}

# Microsoft's Python SDKs find the account in a host's name only if "core" follows the service.
DOMAIN = "core.localhost"


def pytest(report, selection, *arguments):
    command = [tools.python(), "-m", "pytest", "-p", "no:cacheprovider", "-p", "localhost", "--tb=short"]
    return [*command, f"--junitxml={report}", "-k", selection, *arguments]


def script(file, report, selection, **programs):
    """One of our own pytest files. Each program's path is passed in the environment."""
    command = pytest(report, selection, tools.HERE / "clients" / file)
    return command, tools.HERE, {**PYTHONPATH, **{name: str(install()) for name, install in programs.items()}}


def balancer(report, selection):
    """It forwards and drops packets, so it gets a network of its own, in which it is root."""
    command, folder, additions = script("test_balancer.py", report, selection)
    return ["unshare", "--map-root-user", "--net", *command], folder, additions


def javascript(report, selection):
    folder = tools.javascript()
    shutil.copy(tools.HERE / "clients" / "sdks.test.mjs", folder)
    reporters = ["--test-reporter=spec", "--test-reporter-destination=stdout",
                 "--test-reporter=junit", f"--test-reporter-destination={report}"]
    return ["node", "--test", f"--test-name-pattern={selection or '.'}", *reporters, "sdks.test.mjs"], folder, {}


def live(package, files, report, selection, workers=0):
    """Microsoft's own tests, with our stand-in for the tooling that they import."""
    paths = [f"test_{file}.py" for file in files.split()]
    command = pytest(report, selection, "-p", "devtools_testutils.plugin", "-c", os.devnull, "--rootdir=.",
                     f"--numprocesses={workers}", *paths)
    return command, tools.sdk_tests(package), PYTHONPATH


def live_tokens(package, files, report, selection):
    """Those of Microsoft's tests that sign in. Its SDKs send tokens only over HTTPS."""
    command, folder, additions = live(package, files, report, selection)
    return [*command, "-p", "devtools_testutils.tokens"], folder, additions


def live_go_blob(report, selection):
    """Most of its time goes on sleeping, so it has many workers."""
    source, binaries = tools.azblob_tests()
    command = pytest(report, selection or "not Large", "-c", os.devnull, "--rootdir=.", "--numprocesses=32", "--dist=worksteal", "test_azblob.py")
    return command, tools.HERE / "live", {**PYTHONPATH, "AZBLOB_SOURCE": str(source), "AZBLOB_TESTS": str(binaries)}


# Each suite returns its command, the folder to run it in, and its additions to the environment.
SUITES = {
    "python": partial(script, "test_python_sdks.py"),
    "events": partial(script, "test_change_feed.py"),
    "readme": partial(script, "test_readme.py"),
    "javascript": javascript,
    "az": partial(script, "test_az.py", AZ=tools.az),
    "rclone": partial(script, "test_rclone.py", RCLONE=tools.rclone),
    "import": partial(script, "test_import.py", AZURITE=tools.azurite),
    "live-table": partial(live, "azure-data-tables", "table table_batch table_entity table_service_properties"),
    "live-table-extra": partial(live, "azure-data-tables", "encoder table_service_stats"),
    "live-queue": partial(live, "azure-storage-queue", "queue queue_encodings queue_service_properties"),
    "live-queue-extra": partial(live, "azure-storage-queue", "queue_encryption queue_service_stats"),
    "live-blob": partial(live, "azure-storage-blob", "append_blob blob_access_conditions blob_tags block_blob common_blob "
                         "container content_validation get_blob page_blob", workers=4),
    "live-blob-extra": partial(live, "azure-storage-blob", "blob_encryption blob_encryption_v2 blob_service_properties "
                               "blob_service_stats blob_storage_account block_blob_sync_copy"),
}

# These reach the cluster over HTTPS, under Azure's host names.
HOSTED_SUITES = {
    "tokens-blob": partial(live_tokens, "azure-storage-blob", "append_blob block_blob block_blob_sync_copy common_blob container page_blob"),
    "tokens-datalake": partial(live_tokens, "azure-storage-file-datalake", "directory file file_system"),
    "tokens-queue": partial(live_tokens, "azure-storage-queue", "queue"),
    "tokens-table": partial(live_tokens, "azure-data-tables", "table_aad"),
    "live-datalake": partial(live, "azure-storage-file-datalake", "directory file file_system", workers=4),
    "hadoop": hadoop.contract_tests,
    "duckdb": partial(script, "test_duckdb.py"),
    "balancer": balancer,
}

# This insists on Azure's very domain.
AZURE_DOMAIN_SUITES = {"live-go-blob": live_go_blob}

ALL_SUITES = SUITES | HOSTED_SUITES | AZURE_DOMAIN_SUITES
GROUPS = (SUITES, []), (HOSTED_SUITES, ["--tls", "--domain", DOMAIN]), (AZURE_DOMAIN_SUITES, ["--tls", "--domain", "core.windows.net"])


def language_of(suite):
    """Returns the language of the SDKs that a suite tests, or None if it tests some other client."""
    if suite in ("javascript", "live-go-blob"):
        return "go" if suite == "live-go-blob" else suite
    return "python" if suite in ("python", "events", "readme") or suite.startswith(("live-", "tokens-")) else None


@contextlib.contextmanager
def started_cluster(port, flags):
    """Runs `strake up` in a temporary folder, which it yields."""
    with tempfile.TemporaryDirectory(prefix="strake-conformance-") as folder, open(LOGS / "cluster.log", "w") as log:
        command = [tools.REPOSITORY / "bin/strake", "up", "--dir", folder, "--port", str(port), "--racks", "3", *flags]
        up = subprocess.Popen(command, stdout=log, stderr=log)
        try:
            deadline = time.monotonic() + START_SECONDS
            while not Path(folder, "cluster.json").exists():
                if up.poll() is not None or time.monotonic() > deadline:
                    sys.exit(f"the cluster did not start: see {log.name}")
                time.sleep(0.1)
            yield folder
        finally:
            up.terminate()
            up.wait()


def protected_account(folder, name, *flags):
    """Makes an account with the given protection, unless it exists, and returns its key."""
    def account(*arguments):
        command = [tools.REPOSITORY / "bin/strake", "account", *arguments, "--json", "--dir", folder]
        return json.loads(subprocess.check_output(command))

    if name not in account("list")["accounts"]:
        account("create", name)
        account("protect", name, *flags)
    return account("keys", name)["keys"][0]["value"]


def environment(folder, hosted):
    """Says where the cluster is, in the variables that every suite reads."""
    cluster = json.loads(Path(folder, "cluster.json").read_text())
    front = next(node for node in cluster["nodes"] if "blob" in node)
    variables = {
        "STRAKE_BINARY": str(tools.REPOSITORY / "bin/strake"),
        "STRAKE_DIR": str(folder),
        "STRAKE_ACCOUNT": cluster["account"],
        "STRAKE_KEY": cluster["key"],
        "STRAKE_CONNECTION_STRING": cluster["connection_string"],
        **{f"STRAKE_{service.upper()}": front[service] for service in ("blob", "queue", "table")},
    }
    variables["STRAKE_KEY_VERSIONED"] = protected_account(folder, "versioned", "--versioning")
    variables["STRAKE_KEY_SOFTDELETE"] = protected_account(folder, "softdelete", "--keep-blobs=7d", "--keep-containers=7d")
    if hosted:
        if "ca_file" not in cluster:
            sys.exit(f"this suite needs a cluster from: strake up --tls --domain {DOMAIN}")
        suffix = cluster["domain_connection_string"].rpartition("EndpointSuffix=")[2]
        variables |= {f"STRAKE_{label.upper()}": f"https://{cluster['account']}.{label}.{suffix}" for label in ("blob", "dfs")}
        variables |= {"STRAKE_CONNECTION_STRING": cluster["domain_connection_string"]}
        variables |= dict.fromkeys(("SSL_CERT_FILE", "REQUESTS_CA_BUNDLE", "CURL_CA_INFO"), cluster["ca_file"])
    return variables


def outcomes(report):
    """Returns each test's outcome by its name, which starts with its file's."""
    by_name = {}
    for case in ElementTree.parse(report).iter("testcase"):
        tags = {child.tag for child in case}
        outcome = "failed" if tags & {"failure", "error"} else "skipped" if "skipped" in tags else "passed"
        by_name[f"{case.get('classname').split('.')[0]}::{case.get('name')}"] = outcome
    return by_name


def known_failures(suite):
    """Reads a list in which each run of test names follows a comment with their reason."""
    path = tools.HERE / "live" / "known_failures" / f"{suite}.txt"
    lines = path.read_text().splitlines() if path.exists() else []
    return {line for line in lines if line and not line.startswith("#")}


def run_suite(suite, label, selection, variables):
    """Runs one suite, prints its result, and returns whether that was as expected."""
    report, log = LOGS / f"{label}.xml", LOGS / f"{label}.log"
    report.unlink(missing_ok=True)
    command, folder, additions = ALL_SUITES[suite](report, selection)
    start = time.monotonic()
    with open(log, "w") as output:
        subprocess.run(command, cwd=folder, env={**os.environ, **variables, **additions}, stdout=output, stderr=output)
    results = outcomes(report) if report.exists() else {}
    known, counts = known_failures(suite), Counter(results.values())
    surprises = [name for name, outcome in results.items() if (outcome == "failed") != (name in known) and f"? {name}" not in known]
    print(f"{label}: {counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped",
          f"in {time.monotonic() - start:.0f} s", flush=True)
    for name in surprises:
        print(f"  unexpectedly {results[name]}: {name}")
    if surprises or not results:
        print(f"  see {log}")
    return bool(results) and not surprises


def run_suites(suites, suffix, options):
    """Runs each group of suites against a cluster of its own, and returns whether each suite went as expected."""
    expected = []
    for group, flags in GROUPS:
        if not (chosen := [suite for suite in suites if suite in group]):
            continue
        with contextlib.nullcontext(options.cluster) if options.cluster else started_cluster(options.port, flags) as folder:
            expected += [run_suite(suite, suite + suffix, options.k, environment(folder, hosted=bool(flags))) for suite in chosen]
    return expected


def take_newest(suites, even_if_pinned):
    """Switches the suites' SDKs to their newest releases, and returns the suites that are to be run with those."""
    languages = set()
    for language in sorted({language_of(suite) for suite in suites} - {None}):
        tools.release[language] = tools.newest_release(language)
        newer = sorted(set(tools.release[language].split()) - set(tools.PINNED[language].split()))
        print(f"newest for {language}: {', '.join(newer) or 'as pinned'}", flush=True)
        if newer or even_if_pinned:
            languages.add(language)
    return [suite for suite in suites if language_of(suite) in languages]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suites", nargs="*", metavar="SUITE", help=f"any of {', '.join(ALL_SUITES)}; by default all")
    parser.add_argument("--cluster", metavar="DIR", help="use the cluster that is running in DIR, and start none")
    parser.add_argument("--port", type=int, default=19500, help="the first port of the cluster that is started")
    parser.add_argument("--sdks", choices=("pinned", "newest", "both"), default="both", help="which releases of the SDKs to run; by default both")
    parser.add_argument("-k", default="", metavar="TEXT", help="run only the tests whose names contain TEXT")
    options = parser.parse_args()
    if unknown := set(options.suites) - set(ALL_SUITES):
        parser.error(f"no such suite: {', '.join(sorted(unknown))}")
    LOGS.mkdir(parents=True, exist_ok=True)
    suites, expected = options.suites or list(ALL_SUITES), []
    if options.sdks != "newest":
        expected += run_suites(suites, "", options)
    if options.sdks != "pinned":
        expected += run_suites(take_newest(suites, even_if_pinned=options.sdks == "newest"), "-newest", options)
    sys.exit(0 if all(expected) else 1)


if __name__ == "__main__":
    main()
