"""Usage: read_parts.py READER EXPORT NDJSON

Reads the parts in s3://$PARTS with a library that is given only AWS's usual variables, and fails unless
its rows are exactly those of the NDJSON file. EXPORT is the export's JSON. DuckDB reads a copy in the current folder.
"""
import base64
import datetime
import decimal
import io
import json
import os
import sys
import uuid
from collections.abc import Callable
from typing import Any

Rows = list[dict[str, Any]]
PARTS = os.environ["PARTS"]


def with_pyarrow() -> Rows:
    import pyarrow.parquet

    return pyarrow.parquet.read_table("s3://" + PARTS).to_pylist()


def with_polars() -> Rows:
    import polars

    return polars.read_parquet("s3://" + PARTS).to_dicts()


def with_pandas() -> Rows:
    import pandas

    frame = pandas.read_parquet("s3://" + PARTS, storage_options={"endpoint_url": os.environ["AWS_ENDPOINT_URL"]}).astype(object)
    return frame.where(frame.notna(), None).to_dict("records")


def with_boto3() -> Rows:
    import boto3
    import pyarrow.parquet

    s3, rows = boto3.client("s3"), []
    bucket, prefix = PARTS.split("/", 1)
    for page in s3.get_paginator("list_objects_v2").paginate(Bucket=bucket, Prefix=prefix, PaginationConfig={"PageSize": 2}):
        for entry in page["Contents"]:
            file = io.BytesIO()
            s3.download_fileobj(bucket, entry["Key"], file)
            rows += pyarrow.parquet.read_table(file).to_pylist()
    return rows


def with_duckdb() -> Rows:
    import duckdb

    return duckdb.sql("FROM '*.parquet'").to_arrow_table().to_pylist()


READERS: dict[str, Callable[[], Rows]] = {
    "pyarrow": with_pyarrow, "polars": with_polars, "pandas": with_pandas, "boto3": with_boto3, "duckdb": with_duckdb,
}
FROM_NDJSON: dict[str, Callable[[Any], Any]] = {
    "decimal": decimal.Decimal,
    "float64": float,
    "timestamp": datetime.datetime.fromisoformat,
    "date": datetime.date.fromisoformat,
    "uuid": uuid.UUID,
    "bytes": base64.b64decode,
}
# Readers that have no type for these give the UUID's bytes or text, and the document's text.
FROM_READER: dict[str, Callable[[Any], Any]] = {
    "uuid": lambda value: uuid.UUID(bytes=value) if isinstance(value, bytes) else uuid.UUID(str(value)),
    "json": lambda text: json.loads(text, parse_float=decimal.Decimal),
}


def main(reader: str, export: str, ndjson: str) -> None:
    types = {column["name"]: column["type"] for column in json.loads(export)["schema"]["columns"]}

    def typed(row: dict[str, Any], by_type: dict[str, Callable[[Any], Any]]) -> list[tuple[str, Any]]:
        return [(name, v if v is None or types[name] not in by_type else by_type[types[name]](v)) for name, v in row.items()]

    with open(ndjson, "rb") as lines:
        for row, line in zip(READERS[reader](), lines, strict=True):
            if typed(row, FROM_READER) != typed(json.loads(line, parse_float=decimal.Decimal), FROM_NDJSON):
                raise SystemExit(f"{reader} read {row} for {line!r}")


main(*sys.argv[1:])
os._exit(0)  # pyarrow's threads can abort an interpreter that is shutting down
