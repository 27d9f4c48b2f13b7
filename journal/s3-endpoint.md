# An S3 endpoint, and signed manifests

## The problem

Without `pull`, a partner got only text, and five of six readers turned its money into floats. Eleven client setups were tried against a mock that served Parquet as S3, plain HTTP, Delta Sharing and Iceberg.
S3 had the most readers. The mock also showed three ways to give them wrong data with exit code 0:

| The server | The tool | So here |
|---|---|---|
| Lists a part that is not made yet with size 0 | polars leaves its rows out | An export has `s3` only once all parts are listed. |
| Gives an empty listing after the export's end | `aws s3 sync --delete` and `rclone sync` delete the copy | The end is 410, and a wrong bucket, export or table is 403. |
| Uses the same names each night | `aws s3 sync` keeps last night's part if the size is the same | The instant is in each name. The prefix would not do, since the local folder stays the same. |

No tool honoured `Retry-After`, and some gave up within a second, so a request that would get 429 or 503 is held for up to 20 s.

## The choices

| Question | Chosen | Instead of |
|---|---|---|
| Credentials | The export's id, and a MAC of it under the cluster secret. Every request asks whether the export is active, so they end with it, its key or its grant. | Stored credentials, which would need their own revocation. |
| Checking a signature | Signing again with Amazon's `aws-http-auth`, which has no dependencies and can be told which headers to sign. | The whole SDK. |
| Proxies | A signature covers host and path. The manual's nginx changes the first, and its HAProxy the second, and sends a dead node's requests to another. So a node tries the request as it came, and then as sent to each node's public URL. | Forwarded headers, which every operator would have to add. |
| The signing key | In the catalog, made when first needed. | Deriving it from the cluster secret, whose change would void every auditor's key. |
| What is signed | Each table's own JSON, in canonical form, so the manifest stays readable. `jq -cjS '.tables[0] \| del(.signature)'` and `openssl pkeyutl` checked one. | An encoded payload beside a readable copy, which could disagree. |

Numbers are signed as written. RFC 8785 would make floats of them, so that `id = 9007199254740993` could be altered unnoticed.
The manifest names the key and not its grant, since a partner is never shown that. So it proves what the key was given, and not that this was the whole table.
Tables are signed one by one, so at first removing a table with its entry went unnoticed. Now `pull` has a hash of all its tables' names signed with each. The cluster could record which exports came in one request, but S3 opens each of them alone, and such a copy must pass too.

## What the real tools found

The tools were pyarrow 24, polars 1.44, pandas 3.0 with and without s3fs, boto3 1.43, aws 2.34 and rclone 1.73.

- **pandas read a nullable `int64` as a float,** and lost its low digits. A part with such a column now describes its columns in the footer's `pandas` entry.
- **The first rule allowed an empty listing anywhere in the export's folder,** so a misspelt table would still have emptied a copy. Now only a prefix below the parts' own may be empty, since readers look for optional files there.
- With 1 GB of text in 31 parts, pyarrow, polars, pandas, aws and rclone read on through the other export node's pause or death, in under 4 s in all. They also read a listing of 1,290 parts.

DuckDB refuses conda-forge's S3 extension because that is unsigned, so it was tried only on copied parts. Spark was not tried.

## A night with these tools

One machine of 32 cores ran 5 storage and 2 export nodes, 3 million rows, and 10,000 reads and row writes a second, at `f3bb0c8`. Each link dropped ten times.

    tidemark bench --dev 5 --export-nodes 2 --rows 3000000 --warmup 15s --parquet 20 --s3 10 --s3-command ... \
        --storage-cpus 0-15 --export-cpus 16-18 --load-cpus 19-21 --partner-cpus 22-27

Two nights were run, with seeds 71 and 72, and both passed. Read p99 was 1.10 and 1.04 times the baselines of 2.05 and 1.64 ms. The parts were all made after 12.0 and 8.1 s.

| Partners | Longest wait, s | Most MB on the wire | Most runs of the command |
|---|---|--:|--:|
| 20 with `pull`'s engine, as NDJSON | 10.0, 8.0 | 123 | |
| 10 with it, as parts | 16.2, 10.1 | 194 | |
| 4 with `rclone sync` | 17.3, 11.0 | 194 | 1 |
| 3 with pyarrow's `copy_files` | 17.3, 10.9 | 212 | 1 |
| 3 with `aws s3 sync` | 20.5, 14.3 | 355 | 4 |

`aws` exits with an error after some drops, and the bench then runs it again, as a partner's script must.
