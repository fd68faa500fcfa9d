"""Runs Hadoop's own contract tests of ABFS, with no settings but the account's name and key."""

import os
import shutil
import socket
import subprocess
import sys
from pathlib import Path
from urllib.parse import urlsplit
from xml.etree import ElementTree

import tools

FOLDER = tools.CACHE / "hadoop"


def contract_tests(report, selection):
    """The suite, which runs this file once the cluster's variables are set."""
    return [sys.executable, __file__, report, selection], tools.HERE, {}


def write_settings(path, dfs, blob, key):
    settings = {
        "fs.azure.abfs.account.name": dfs,
        f"fs.azure.account.key.{dfs}": key,
        f"fs.azure.account.key.{blob}": key,  # The tests set up through the Blob API.
        "fs.contract.test.fs.abfs": f"abfs://hadoop@{dfs}",
        "fs.contract.test.fs.abfss": f"abfss://hadoop@{dfs}",
    }
    lines = [f"<property><name>{name}</name><value>{value}</value></property>" for name, value in settings.items()]
    path.write_text("\n".join(["<configuration>", *lines, "</configuration>"]))


def main(report, selection):
    shutil.rmtree(FOLDER, ignore_errors=True)
    (FOLDER / "settings").mkdir(parents=True)
    shutil.copy(tools.HERE / "hadoop-pom.xml", FOLDER / "pom.xml")
    dfs, blob = urlsplit(os.environ["STRAKE_DFS"]), urlsplit(os.environ["STRAKE_BLOB"])
    write_settings(FOLDER / "settings/azure-auth-keys.xml", dfs.netloc, blob.netloc, os.environ["STRAKE_KEY"])
    (FOLDER / "hosts").write_text(f"127.0.0.1 localhost {socket.gethostname()} {dfs.hostname} {blob.hostname}\n")
    subprocess.run(["keytool", "-importcert", "-noprompt", "-keystore", "trust.p12", "-storepass", "public",
                    "-file", os.environ["SSL_CERT_FILE"]], cwd=FOLDER, check=True)
    java = "-Djdk.net.hosts.file=hosts -Djavax.net.ssl.trustStore=trust.p12 -Djavax.net.ssl.trustStorePassword=public"
    only = [f"-Dtest=ITestAbfsFileSystemContract*#*{selection}*"] if selection else []
    subprocess.run(["mvn", "--batch-mode", "surefire:test", f"-DargLine={java}", *only], cwd=FOLDER)

    results = ElementTree.Element("testsuites")
    for part in FOLDER.glob("target/surefire-reports/TEST-*.xml"):
        for case in ElementTree.parse(part).iter("testcase"):
            case.set("classname", case.get("classname").rpartition(".")[2])
            results.append(case)
    Path(report).write_bytes(ElementTree.tostring(results))


if __name__ == "__main__":
    main(*sys.argv[1:])
