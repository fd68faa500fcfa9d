"""DuckDB, writing and reading Parquet through abfss://."""

import duckdb
import duckdb_extensions
import pytest
from azure.storage.filedatalake import DataLakeServiceClient


@pytest.fixture
def database(connection_string, tmp_path):
    connection = duckdb.connect(config={"extension_directory": str(tmp_path)})
    duckdb_extensions.import_extension("azure", con=connection)
    connection.execute("LOAD azure; SET azure_transport_option_type = 'curl'")  # The transport that heeds CURL_CA_INFO.
    connection.execute(f"CREATE SECRET (TYPE azure, CONNECTION_STRING '{connection_string}')")
    return connection


def test_write_glob_and_read(database, connection_string, name):
    DataLakeServiceClient.from_connection_string(connection_string).create_file_system(name)
    root = f"abfss://{name}"
    database.execute("CREATE TABLE parcels AS SELECT i AS id, i % 4 AS depot, md5(i::TEXT) AS mark FROM range(500000) t(i)")
    database.execute(f"COPY parcels TO '{root}/all/parcels.parquet'")
    database.execute(f"COPY parcels TO '{root}/by' (FORMAT parquet, PARTITION_BY depot)")

    assert database.sql(f"SELECT count(*) FROM glob('{root}/by/*/*.parquet')").fetchone() == (4,)
    for source in ("all/parcels.parquet", "by/*/*.parquet", "by/**"):
        read = f"SELECT id, depot, mark FROM read_parquet('{root}/{source}')"
        assert database.sql(f"SELECT count(*) FROM ({read} INTERSECT ALL FROM parcels)").fetchone() == (500000,)

    database.execute(f"COPY (FROM parcels LIMIT 10) TO '{root}/all/parcels.parquet'")
    assert database.sql(f"SELECT count(*) FROM '{root}/all/*.parquet'").fetchone() == (10,)
