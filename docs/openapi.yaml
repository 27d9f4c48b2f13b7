openapi: 3.0.3
info:
  title: Tidemark
  version: "1"
  description: Transactions on live tables, and resumable exports of one instant. http.md explains the rules.
  license: {name: Apache-2.0}
security:
  - key: []

paths:
  /healthz:
    get:
      operationId: health
      summary: Say whether this node can serve
      security: []
      responses:
        "200":
          description: It can.
          headers:
            Tidemark-Cluster: {description: "The name of the node's cluster, which every answer has. A request that names another gets 503.", schema: {type: string}}
            Tidemark-Slow: {description: "It is true if the node is far slower than the others. Other answers have it too.", schema: {type: string}}
            Tidemark-Time: {description: "The cluster's time in microseconds, for Tidemark-Sent.", schema: {type: string}}
          content:
            application/json:
              schema: {type: object, required: [status], properties: {status: {type: string, enum: [ok]}}}
        default: {$ref: "#/components/responses/Error"}

  /readyz:
    get:
      operationId: readiness
      summary: Say whether this node should be sent new calls
      description: It fails as /healthz does, and also if the node is slow or cannot reach a majority of the meta group. Such a node goes on with the calls that it has.
      security: []
      parameters:
        - {name: drain, in: query, description: "The status by which a node that still serves says that it is not ready.", schema: {type: integer, enum: [404, 503], default: 503}}
      responses:
        "200":
          description: It should.
          content:
            application/json:
              schema: {type: object, required: [status], properties: {status: {type: string, enum: [ok]}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/public-key:
    get:
      operationId: getPublicKey
      summary: Give the Ed25519 key that checks the cluster's manifests
      security: []
      responses:
        "200":
          description: The key, which never changes.
          content:
            application/json:
              schema: {type: object, required: [public_key], properties: {public_key: {type: string, pattern: "^[0-9a-f]{64}$"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/init:
    post:
      operationId: init
      summary: Create the cluster and its first admin key
      description: The bearer must be the hex HMAC-SHA256 of "init" under the cluster secret. A repeat gets 200 and the same key while the cluster is unused.
      responses:
        "200": {$ref: "#/components/responses/NewKey"}
        "201": {$ref: "#/components/responses/NewKey"}
        default: {$ref: "#/components/responses/Error"}

  /v1/tables:
    post:
      operationId: createTable
      summary: Create a table (admin)
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Sent"}, {$ref: "#/components/parameters/FirstSent"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Table"}}}
      responses:
        "200": {$ref: "#/components/responses/Table"}
        "201": {$ref: "#/components/responses/Table"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listTables
      summary: List the tables that the key may use (admin, writer, reader, partner)
      responses:
        "200":
          description: The tables that the key may use.
          content:
            application/json:
              schema:
                type: object
                required: [tables]
                properties: {tables: {type: array, items: {$ref: "#/components/schemas/Table"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tables/{table}:
    parameters: [{$ref: "#/components/parameters/Table"}]
    get:
      operationId: getTable
      summary: Describe a table (admin, writer, reader, partner)
      parameters:
        - name: snapshot
          in: query
          description: For an admin or a partner, gives the columns that the table has in this live snapshot. If there is none, it gives the present ones.
          schema: {type: string}
      responses:
        "200": {$ref: "#/components/responses/Table"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: alterTable
      summary: Drop columns, and then add columns at the end (admin)
      description: >-
        A name that is taken gets 409 already_exists, and a column that a grant's where uses gets 409 in_use.
        A repeat of the last change to its columns succeeds, and changes nothing, unless it both drops and adds the same names.
      parameters: [{$ref: "#/components/parameters/IfMatch"}, {$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Sent"}, {$ref: "#/components/parameters/FirstSent"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              minProperties: 1
              properties:
                add_columns: {type: array, description: "Each is nullable, and may not say otherwise.", items: {$ref: "#/components/schemas/Column"}}
                drop_columns: {type: array, items: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Table"}
        "202": {$ref: "#/components/responses/Pending"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteTable
      summary: Delete a table and its rows (admin)
      description: It is refused while an export, a snapshot or a schedule holds the table. Partners' grants on it end.
      parameters: [{$ref: "#/components/parameters/IfMatch"}, {$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Sent"}, {$ref: "#/components/parameters/FirstSent"}]
      responses:
        "202": {$ref: "#/components/responses/Pending"}
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}

  /v1/tables/{table}/row:
    parameters: [{$ref: "#/components/parameters/Table"}]
    get:
      operationId: getRow
      summary: Read one row (admin, writer, reader)
      parameters:
        - name: key
          in: query
          description: One parameter for each column of the primary key.
          style: form
          explode: true
          schema: {type: object, additionalProperties: {type: string}}
      responses:
        "200":
          description: The row, with every write that was acknowledged before the request.
          headers:
            Tidemark-Leader: {description: "The node to ask next time, if not this one.", schema: {type: string}}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Row"}
        default: {$ref: "#/components/responses/Error"}

  /v1/tables/{table}/rows:
    parameters: [{$ref: "#/components/parameters/Table"}]
    get:
      operationId: scanRows
      summary: Read a page of the rows whose keys begin with some values (admin, writer, reader)
      parameters:
        - name: prefix
          in: query
          description: One parameter for each of the primary key's first columns, or none.
          style: form
          explode: true
          schema: {type: object, additionalProperties: {type: string}}
        - name: _prefix
          in: query
          description: The same columns as one JSON object, in place of those parameters. Without it, a parameter below is refused if a key column has its name.
          schema: {type: string}
        - name: _limit
          in: query
          description: A page also ends with the row that takes it to 1 MiB, and after 256 ranges.
          schema: {type: integer, minimum: 1, maximum: 10000, default: 100}
        - {name: _order, in: query, schema: {type: string, enum: [asc, desc], default: asc}}
        - {name: _after, in: query, description: "The next of a page with the same table, prefix and order. It never expires.", schema: {type: string}}
      responses:
        "200":
          description: The rows, in key order, with just the transactions up to ts.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [rows, ts]
                properties:
                  rows: {type: array, items: {$ref: "#/components/schemas/Row"}}
                  ts: {$ref: "#/components/schemas/Timestamp"}
                  next: {type: string, description: Absent on the last page.}
        default: {$ref: "#/components/responses/Error"}

  /v1/read:
    post:
      operationId: readRows
      summary: Read rows of any tables at one instant (admin, writer, reader)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [reads]
              properties:
                reads:
                  type: array
                  minItems: 1
                  maxItems: 10000
                  items: {type: object, additionalProperties: false, required: [table, key], properties: {table: {type: string}, key: {type: object}}}
      responses:
        "200":
          description: A row or null for each read, in their order, with just the transactions up to ts. An answer of over 16 MiB is refused with too_large.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [rows, ts]
                properties:
                  rows: {type: array, items: {nullable: true, allOf: [{$ref: "#/components/schemas/Row"}]}}
                  ts: {$ref: "#/components/schemas/Timestamp"}
        default: {$ref: "#/components/responses/Error"}

  /v1/tables/{table}/ranges:
    parameters: [{$ref: "#/components/parameters/Table"}]
    get:
      operationId: listRanges
      summary: Say which nodes hold which keys (admin, writer, reader)
      responses:
        "200":
          description: The ranges in key order. Each ends where the next begins.
          content:
            application/json:
              schema:
                type: object
                required: [ranges]
                properties:
                  ranges:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [start, leader, replicas]
                      properties:
                        start: {type: string, description: The encoded primary key in base64.}
                        leader: {type: string, description: A node's URL; empty if unknown.}
                        replicas: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tables/{table}/recovery:
    parameters: [{$ref: "#/components/parameters/Table"}]
    get:
      operationId: planRecovery
      summary: Say which ranges are lost for good, and what a recovery would lose (admin)
      description: It changes nothing. It gets 409 `in_use` while a node that may have a replica is down and does not count as gone, and 429 while the nodes read their replicas.
      responses:
        "200": {description: The plan., content: {application/json: {schema: {$ref: "#/components/schemas/Recovery"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: recoverRanges
      summary: Rebuild the lost ranges from the best replicas that are left (admin)
      description: It gets 409 `conflict` if the plan no longer says what is lost. A repeat only says how far the recovery has come.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [plan], properties: {plan: {type: string}}}
      responses:
        "200": {description: All of the plan's ranges serve again., content: {application/json: {schema: {$ref: "#/components/schemas/Recovery"}}}}
        "202": {description: The cluster is rebuilding them., content: {application/json: {schema: {$ref: "#/components/schemas/Recovery"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tables/{table}/split:
    parameters: [{$ref: "#/components/parameters/Table"}]
    post:
      operationId: splitTable
      summary: Start a range at each key, ahead of a load (admin, writer)
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, properties: {keys: {type: array, maxItems: 10000, items: {type: object}}}}
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}

  /v1/tables/{table}/label:
    parameters: [{$ref: "#/components/parameters/Table"}]
    get:
      operationId: getLabel
      summary: Read a table's label (admin, writer)
      description: In its label, `load` records which copy a table has. A new or replaced table has an empty one. Labels need cluster version 7.
      responses:
        "200":
          description: The label.
          content:
            application/json:
              schema: {type: object, additionalProperties: false, required: [label], properties: {label: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setLabel
      summary: Change a table's label (admin, writer)
      description: The answer is 409 `condition_failed` unless the table has the label `was`, or the new one already.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: {label: {type: string, description: Up to 256 bytes.}, was: {type: string, default: ""}}}
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}

  /v1/tables/{table}/count:
    parameters: [{$ref: "#/components/parameters/Table"}]
    post:
      operationId: countRows
      summary: Count the rows at one instant, ahead of a restore (admin, writer)
      description: It pins an instant and releases it at once, and takes no place under --max-exports.
      responses:
        "200":
          description: The count.
          content:
            application/json:
              schema: {type: object, additionalProperties: false, required: [rows], properties: {rows: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tables/{table}/delete-rows:
    parameters: [{$ref: "#/components/parameters/Table"}]
    post:
      operationId: deleteRows
      summary: Delete, for about a second, the rows that meet some conditions (admin, writer)
      description: It is not atomic. Send each answer's "next" as "after" until one is done. The first step deletes nothing, and no row that is written after it is deleted. A step may be sent again, to any node.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [where]
              properties:
                where: {$ref: "#/components/schemas/Where"}
                after: {type: string}
                dry_run: {type: boolean, description: Only count the rows.}
      responses:
        "200":
          description: What this step has done.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [matched, deleted, busy, done]
                properties:
                  matched: {type: integer}
                  deleted: {type: integer}
                  busy: {type: integer, description: "Matching rows that are left, because they were written after the first step."}
                  done: {type: boolean}
                  next: {type: string}
                  waiting_for: {type: string, description: The budget that has no room for more deleted rows until some export or snapshot ends.}
        default: {$ref: "#/components/responses/Error"}

  /v1/txn:
    post:
      operationId: commit
      summary: Commit a transaction (admin, writer)
      parameters:
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/Sent"}
        - {$ref: "#/components/parameters/FirstSent"}
        - {name: Tidemark-Follower, in: header, description: "Only from a source's follower: its id and the number of its step, with a space between.", schema: {type: string}}
        - {name: Tidemark-Position, in: header, description: "With Tidemark-Follower: the LSN and the time at which the transaction leaves the tables whole, with a space between.", schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [ops]
              properties: {ops: {type: array, minItems: 1, maxItems: 10000, items: {$ref: "#/components/schemas/Op"}}}
      responses:
        "200":
          description: It has committed.
          content:
            application/json:
              schema: {type: object, required: [ts], properties: {ts: {$ref: "#/components/schemas/Timestamp"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/stream:
    get:
      operationId: openStream
      summary: Upgrade the connection to one that carries many reads and transactions at once (admin, writer, reader)
      description: |
        Send `Connection: Upgrade` too. After the 101, both ends send frames.
        A frame has its kind (1 byte), an id (4), the lengths of its head (2) and of its body (4), and then the head and the body. Numbers are big-endian.

        | Kind | From | Head | Body |
        |---|---|---|---|
        | 1, read | Client | The table's name | The query, such as `id=7` |
        | 2, commit | Client | The values of `Idempotency-Key` and `Tidemark-Sent`, with a line feed between them, or nothing | The transaction |
        | 3, cancel: the node stops retrying the transaction with that id, and still answers | Client | | |
        | 4, ping: the node sends it back, and also sends it to a client that has closed its sending side | Both | | |
        | 5, answer, with its call's id | Node | The status (2 bytes), and a line `Name:value` for each header | The body that a plain request would get |
        | 6, scan | Client | The table's name | The query |
        | 7, read of several keys | Client | | The body of `/v1/read` |

        Calls run side by side, and are answered in any order. Each is checked against the key, and counts against the node's limits, as a plain request does.
        While 512 calls are unanswered, the node reads no further one. It closes a stream if a frame is of another kind, if a frame's head and body exceed 16 KiB,
        after 2 minutes without a frame, or 2 s after a frame shows that its key has been deleted. A transaction that is unanswered when its stream closes has an unknown outcome.
      parameters:
        - {name: Upgrade, in: header, required: true, schema: {type: string, enum: [tidemark-stream/2]}}
      responses:
        "101": {description: Frames follow.}
        default: {$ref: "#/components/responses/Error"}

  /v1/loads:
    post:
      operationId: beginLoad
      summary: Create a hidden table, to be filled and then swapped in (admin)
      description: It is filled with parts, and cannot be read, written or exported.
      parameters: [{$ref: "#/components/parameters/DiscardWrites"}, {$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Sent"}, {$ref: "#/components/parameters/FirstSent"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [table]
              properties:
                table: {type: string}
                definition: {$ref: "#/components/schemas/Table"}
                replace: {type: boolean, default: false, description: Whether the table may exist. It must exist if there is no definition.}
                instead_of: {type: string, description: A load of the same table to abandon. The new one has the columns with which that one began.}
                lease_s: {type: number, minimum: 1, default: 60, description: The hidden table is deleted if the load is not renewed for so long.}
      responses:
        "201":
          description: The load.
          content: {application/json: {schema: {$ref: "#/components/schemas/Load"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listLoads
      summary: List the loads that are under way (admin)
      responses:
        "200":
          description: The loads.
          content:
            application/json:
              schema:
                type: object
                required: [loads]
                properties: {loads: {type: array, items: {$ref: "#/components/schemas/Load"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/loads/{id}:
    parameters: [{$ref: "#/components/parameters/LoadID"}]
    delete:
      operationId: abandonLoad
      summary: Delete a hidden table, if it is still there (admin)
      description: A load that has finished gets 409 already_exists.
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}

  /v1/loads/{id}/parts:
    parameters: [{$ref: "#/components/parameters/LoadID"}]
    post:
      operationId: beginLoadPart
      summary: Begin a part of a load, which is a span of keys with all of its rows (admin)
      description: >-
        Each part becomes a range, and ranges with rows never merge, so a part of a large table should have 32 to 128 MiB of NDJSON.
        Any client may send any part, in any order. If the load has stored a part with this span, the answer says so, and has no id.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                from: {type: object, description: "The span's first key, or a row that has it. The default is the table's start."}
                to: {type: object, description: "The first key beyond the span, or a row that has it. The default is the table's end."}
                allow_year_zero: {type: boolean, default: false, description: As for a put.}
      responses:
        "200": {$ref: "#/components/responses/LoadPart"}
        default: {$ref: "#/components/responses/Error"}

  /v1/loads/{id}/parts/{part}/rows:
    parameters: [{$ref: "#/components/parameters/LoadID"}, {$ref: "#/components/parameters/LoadPartID"}]
    post:
      operationId: addLoadRows
      summary: Add a batch of rows to a part (admin)
      description: >-
        A part's keys must rise, and it may have 1 GiB of NDJSON. A bad row fails the whole part. The answer is 404 if
        the part's node is lost, or has had no call for it in five minutes. Begin the part again then.
      parameters:
        - {name: batch, in: query, required: true, description: "Its number in the part, from 0. A repeat changes nothing.", schema: {$ref: "#/components/schemas/Count"}}
      requestBody:
        required: true
        description: Whole lines of NDJSON, up to 16 MiB.
        content: {application/x-ndjson: {}}
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}

  /v1/loads/{id}/parts/{part}/finish:
    parameters: [{$ref: "#/components/parameters/LoadID"}, {$ref: "#/components/parameters/LoadPartID"}]
    post:
      operationId: finishLoadPart
      summary: Store a part on its replicas (admin)
      description: >-
        It answers within about 10 s, so repeat it until the part is stored. If another part has been finished with
        some of the same keys, the answer is 409 already_exists, unless that one has the same span and rows.
      responses:
        "200": {$ref: "#/components/responses/LoadPart"}
        default: {$ref: "#/components/responses/Error"}

  /v1/loads/{id}/renew:
    parameters: [{$ref: "#/components/parameters/LoadID"}]
    post:
      operationId: renewLoad
      summary: Start a load's lease again (admin)
      description: A load that has finished gets 409 already_exists. Deleting a table ends its load too.
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}

  /v1/loads/{id}/finish:
    parameters: [{$ref: "#/components/parameters/LoadID"}]
    post:
      operationId: finishLoad
      summary: Give a hidden table its table's name, in one step (admin)
      description: The answer is 409 condition_failed while some keys are in no stored part, and 409 table_written if the table has been written to since the load began. A repeat changes nothing.
      parameters: [{$ref: "#/components/parameters/DiscardWrites"}]
      responses:
        "202": {$ref: "#/components/responses/Pending"}
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}

  /v1/backups:
    post:
      operationId: beginBackup
      summary: Take a snapshot of every table, and describe all else that a backup needs (admin)
      description: >-
        Export the tables from the snapshot, and then delete it. If the snapshot exists, the answer has its tables, and the settings as they are now.
        It is then 409 condition_failed if a table of which a partner has a slice has been altered or replaced since. A cluster without tables takes no snapshot.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Sent"}, {$ref: "#/components/parameters/FirstSent"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [snapshot]
              properties:
                snapshot: {type: string}
                lease_s: {type: number, minimum: 1, default: 28800}
      responses:
        "200": {$ref: "#/components/responses/Backup"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listBackups
      summary: List the continuous backups (admin)
      responses:
        "200":
          description: The backups, and an id of the cluster that no restore hands on.
          content:
            application/json:
              schema:
                type: object
                required: [cluster, backups]
                properties:
                  cluster: {type: string}
                  backups: {type: array, items: {$ref: "#/components/schemas/ContinuousBackup"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/backups/{id}:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    put:
      operationId: advanceBackup
      summary: Record a continuous backup's progress, and move it on to a round (admin)
      description: >-
        It ends the snapshots of all rounds but this one and keep_round. It is 409 condition_failed if the backup is in a later round. It needs cluster version 6.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ContinuousBackup"}}}
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteBackup
      summary: Forget a continuous backup that has stopped, and end its snapshots and exports (admin)
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}

  /v1/backups/{id}/rounds:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    post:
      operationId: beginRound
      summary: Take the snapshot of a continuous backup's present round (admin)
      description: >-
        The settings are those of the instant. The snapshot is not listed, and no partner can use it. It and its exports leave no record when they end,
        and lose a table that is deleted. It is 409 condition_failed if the backup is in another round, or a table has been deleted since the instant.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [round]
              properties:
                round: {type: integer, format: int64, minimum: 1}
                lease_s: {type: number, minimum: 1, default: 28800}
      responses:
        "200": {$ref: "#/components/responses/Backup"}
        default: {$ref: "#/components/responses/Error"}

  /v1/restores:
    post:
      operationId: beginRestore
      summary: Begin or resume a load of each of some tables (admin)
      description: Send each load its parts. Renewing or abandoning one of them does the same to all. The body may have 48 MiB.
      parameters: [{$ref: "#/components/parameters/DiscardWrites"}, {$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Sent"}, {$ref: "#/components/parameters/FirstSent"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [id]
              properties:
                id: {type: string, description: "Stands for the rows, as a hash of the backup does. The same id gets the loads that are under way, and another id ends those of its tables."}
                tables: {type: array, items: {$ref: "#/components/schemas/Table"}}
                replace: {type: boolean, default: false, description: "Whether tables may exist. Such a table keeps its definition, which must have the same key and be able to take the rows."}
                snapshot: {type: string, description: The backup's.}
                snapshot_ts: {type: string, description: The backup's.}
                revive_columns: {type: boolean, default: false, description: "Without it, a column that was dropped and added again gives 409 `condition_failed`, unless `drops` show that the backup has the same column. Without those, this cluster must have taken the backup after the drop."}
                drops: {$ref: "#/components/schemas/Drops"}
                shard: {$ref: "#/components/schemas/RestoreShard"}
                lease_s: {type: number, minimum: 1, default: 3600}
                start: {$ref: "#/components/schemas/RestoreStart"}
                request: {type: string, description: "The same whenever this restore is run again, if `id` may not be. From cluster version 7, a table that came from the same `id` or `request`, and has been written to since, gives 409 `table_written` unless writes may be discarded."}
      responses:
        "200":
          description: The restore.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [id, new_cluster]
                properties:
                  id: {type: string}
                  new_cluster: {type: boolean, description: "Whether the cluster has never had a table."}
                  start: {$ref: "#/components/schemas/RestoreStart"}
                  loads:
                    type: array
                    description: In the order of the tables, each with the definition that its rows must fit.
                    items:
                      type: object
                      additionalProperties: false
                      required: [load, definition]
                      properties: {load: {$ref: "#/components/schemas/Load"}, definition: {$ref: "#/components/schemas/Table"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/restores/finish:
    post:
      operationId: finishRestore
      summary: Finish all of some loads in one step, or none (admin)
      description: >-
        The answers are as for one load. A new cluster takes the settings in the same step, but keeps its own keys and schedules where the names are the same.
        Any other cluster takes only the drops. If the restore was told `new_cluster`, and a table has been created or restored since, the answer is 409 `in_use` unless the cluster has the settings. The body may have 48 MiB.
      parameters: [{$ref: "#/components/parameters/DiscardWrites"}, {$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Sent"}, {$ref: "#/components/parameters/FirstSent"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                loads: {type: array, items: {type: string}}
                shard: {$ref: "#/components/schemas/RestoreShard"}
                settings: {$ref: "#/components/schemas/Settings"}
      responses:
        "202": {$ref: "#/components/responses/Pending"}
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}

  /v1/exports:
    post:
      operationId: createExport
      summary: Export a table, or a slice of it, at one instant (admin, partner)
      parameters:
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/Prefer"}
        - {name: Tidemark-Backup, in: header, description: "Only from a continuous backup, for an export of its own round, which is then neither audited nor recorded.", schema: {type: string, enum: ["true"]}}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ExportRequest"}
      responses:
        "201": {$ref: "#/components/responses/Export"}
        "202":
          description: The export is preparing. Its instant is fixed. Ask for it again until it is active.
          content: {application/json: {schema: {$ref: "#/components/schemas/Export"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listExports
      summary: List active exports, and those that ended lately (admin, partner)
      description: It has up to 64 ended ones, shared out among their owners.
      responses:
        "200": {$ref: "#/components/responses/Exports"}
        default: {$ref: "#/components/responses/Error"}

  /v1/exports/batch:
    post:
      operationId: createExports
      summary: Export several tables at one instant (admin, partner)
      description: Either all of the exports are created or none is. The answer has them in the order of the requests, and is 202 if any is preparing.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Prefer"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [exports]
              properties:
                exports: {type: array, minItems: 1, description: "Each names another table, and all have the same snapshot or none.", items: {$ref: "#/components/schemas/ExportRequest"}}
      responses:
        "201": {$ref: "#/components/responses/Exports"}
        "202": {$ref: "#/components/responses/Exports"}
        default: {$ref: "#/components/responses/Error"}

  /v1/exports/{id}:
    parameters: [{$ref: "#/components/parameters/ExportID"}]
    get:
      operationId: getExport
      summary: Describe an export, active or ended (admin, partner)
      description: If the meta group is slow to answer, held_bytes and bytes_per_s are zero.
      parameters:
        - name: Prefer
          in: header
          description: With wait=N, the answer is held back while the export is preparing, for up to N seconds and at most 5.
          schema: {type: string}
      responses:
        "200": {$ref: "#/components/responses/Export"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteExport
      summary: Finish an export (admin, partner)
      parameters:
        - {$ref: "#/components/parameters/Verified"}
        - {$ref: "#/components/parameters/SHA256"}
      responses:
        "204": {description: "It has ended, now or before."}
        default: {$ref: "#/components/responses/Error"}

  /v1/exports/{id}/progress:
    parameters: [{$ref: "#/components/parameters/ExportID"}]
    post:
      operationId: confirmProgress
      summary: Let go of the bytes below an offset (admin, partner)
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [offset], properties: {offset: {$ref: "#/components/schemas/Count"}}}
      responses:
        "204": {description: Recorded.}
        default: {$ref: "#/components/responses/Error"}

  /v1/exports/{id}/token:
    parameters: [{$ref: "#/components/parameters/ExportID"}, {$ref: "#/components/parameters/Offset"}]
    get:
      operationId: getToken
      summary: Make a resume token for an offset (admin, partner)
      responses:
        "200":
          description: The token, and what it carries.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [token, snapshot_ts, last_key, offset]
                properties:
                  token: {type: string, pattern: "^[A-Za-z0-9_-]+$"}
                  snapshot_ts: {$ref: "#/components/schemas/Timestamp"}
                  last_key: {type: object, nullable: true, description: "The last whole row's. It is also null once progress has dropped that row."}
                  offset: {$ref: "#/components/schemas/Count"}
        default: {$ref: "#/components/responses/Error"}

  /v1/exports/{id}/manifest:
    parameters: [{$ref: "#/components/parameters/ExportID"}]
    get:
      operationId: getManifest
      summary: Give the signed manifest of an active Parquet export (admin, partner)
      parameters:
        - name: tables_sha256
          in: query
          description: For a copy of several tables, the SHA-256 in hex of their sorted names, with commas between. It is signed too, so verify can tell if one is removed.
          schema: {type: string}
      responses:
        "200":
          description: What a folder's manifest.json has for each of its tables.
          content: {application/json: {schema: {$ref: "#/components/schemas/Manifest"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/exports/{id}/pieces:
    parameters: [{$ref: "#/components/parameters/ExportID"}, {$ref: "#/components/parameters/Offset"}]
    get:
      operationId: listPieces
      summary: List pieces, from the one that holds an offset (admin, partner)
      responses:
        "200": {$ref: "#/components/responses/Pieces"}
        default: {$ref: "#/components/responses/Error"}

  /v1/exports/{id}/parts:
    parameters: [{$ref: "#/components/parameters/ExportID"}]
    get:
      operationId: listParts
      summary: List a Parquet export's files or a compressed export's frames, in key order (admin, partner)
      description: While the export is preparing, this lists the parts that have been made, whose URLs work at once. It waits some seconds for the next, and then gets 503.
      parameters:
        - {name: after, in: query, description: "The next of an earlier answer, or any part's name.", schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 1000}}
      responses:
        "200":
          description: At most 1,000 consecutive parts. There are none only after the last.
          content: {application/json: {schema: {$ref: "#/components/schemas/Parts"}}}
        default: {$ref: "#/components/responses/Error"}

  /download/{id}/{signature}/{name}/pieces:
    parameters:
      - {$ref: "#/components/parameters/ExportID"}
      - {name: signature, in: path, required: true, schema: {type: string}}
      - {name: name, in: path, required: true, schema: {type: string}}
      - {$ref: "#/components/parameters/Offset"}
    get:
      operationId: listPiecesByURL
      summary: As listPieces, by the export's own url
      security: []
      responses:
        "200": {$ref: "#/components/responses/Pieces"}
        default: {$ref: "#/components/responses/Error"}

  /download/{id}/{signature}/{name}/progress:
    parameters:
      - {$ref: "#/components/parameters/ExportID"}
      - {name: signature, in: path, required: true, schema: {type: string}}
      - {name: name, in: path, required: true, schema: {type: string}}
    post:
      operationId: confirmProgressByURL
      summary: As confirmProgress, by the export's own url
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [offset], properties: {offset: {$ref: "#/components/schemas/Count"}}}
      responses:
        "204": {description: Recorded.}
        default: {$ref: "#/components/responses/Error"}

  /download/{id}/{signature}/{name}:
    description: >-
      An export's or a part's `url`. Use it as given. A part or a compressed export takes only `offset`, `length`, `Range`, `If-Range` and `If-Match`,
      and gets 412 from a node that cannot make the same bytes again. A Parquet export's own `url` lists its parts, as `listParts` does.
    parameters:
      - {$ref: "#/components/parameters/ExportID"}
      - {name: signature, in: path, required: true, schema: {type: string}}
      - {name: name, in: path, required: true, schema: {type: string}}
    get:
      operationId: download
      summary: Get an export's bytes. HEAD gives the headers without a scan.
      description: |
        ### Digests

        Each piece has a 128-bit digest. An answer to a GET whose bytes all lie in one piece
        gives that whole piece's digest in `Tidemark-Piece-Digest`, so asking for one byte of a piece is enough to learn it. The digest is the XXH3-128 hash
        of the XXH3-128 hashes of the piece's rows, each taken with its LF. A CSV row may span lines, and the header counts as a row.
        Each hash is 16 bytes, the most significant first, and the header has the digest in hexadecimal.
        The answer may also have `Tidemark-Piece-Hash`, the XXH3-128 hash of the piece's text followed by the 8 bytes of its `checksum`. The node hashes the checksum that it computed from that text,
        so a client that gets the same hash with the listed checksum has made both checks.

        ### Patches

        A client may take a piece as the text that it had at a nearby instant, followed by patches. The server then
        compresses only the rows that differ. `tidemark pull` and the Go client do this, and it is optional for other clients.

        Ask for exactly one listed piece, with `?offset=` and `&length=`, and add these headers:

            Accept-Encoding: zstd
            Authorization: Bearer KEY
            Tidemark-Accept-Patches: 0

        If the answer has no `Tidemark-Patched`, it is the piece's own bytes. Otherwise that header is `BASE-TOTAL-TAG`, such as
        `16-34-5d41402a`, and the body, once decompressed, is a *stack* of TOTAL bytes:

            stack = base patch...         BASE bytes of text, then up to 128 patches, each on the result of all before it
            patch = count edit...         there are count edits
            edit  = keep drop add bytes   keep so many bytes, drop so many, and put in the add bytes that follow

        Numbers are unsigned LEB128. Whatever follows a patch's last edit is kept. For example:

        | Base | Patch | Result |
        |---|---|---|
        | `1,a↵2,b↵3,c↵5,e↵` | 2; 4, 4, 5, `2,bb↵`; 4, 0, 4, `4,d↵` | `1,a↵2,bb↵3,c↵4,d↵5,e↵` |

        - Patched or not, the body may be sent straight from the node's cache, with skippable zstd frames among the others. So check the
          result against the piece's `bytes`, `checksum` and digest. If it differs, ask again without patches, and the node checks its cache.
        - A stack is at most a quarter longer than its piece.
        - To resume after N decompressed bytes of a stack, repeat the request with `Tidemark-Accept-Patches: N/BASE-TOTAL-TAG`.
          If the answer has the same `Tidemark-Patched`, it goes on from there. Any other answer starts from the beginning.
        - A stack shows rows of other instants. So it goes only to the export's owner or an admin, and holds only instants that were taken
          since that key was made or last changed, which the key could have exported itself. A named snapshot that is older than the key gets no patches, and neither does a request without a key.

        ### Columns

        A client may take a piece as typed, compressed columns, and write the text itself. Columns usually take about half as many bytes as compressed text. Where the text is shorter, a node
        sends that instead. `tidemark pull` and the Go client do this. Ask for exactly one listed piece, and add these headers:

            Accept-Encoding: zstd
            Tidemark-Accept-Columns: 0

        If the answer has `Tidemark-Columns: LENGTH-TAG`, it has no `Content-Encoding`, and its body is a run of frames of LENGTH bytes in all:

            frame = header (12 bytes) | length of the text (4) | length of the content (4) | content

        Lengths are big-endian. Content that begins with `C` is a block of columns, which the package comment of `internal/format/columns` describes. Any other content is a zstd frame.
        The frames' text is the piece or, if the request takes patches too and the answer has `Tidemark-Patched`, a stack that is at most a tenth longer.

        - Check the text against the piece's `bytes`, `checksum` and digest. If it differs, ask again without columns and patches.
        - To resume after N bytes of the body, repeat the request with `Tidemark-Accept-Columns: N/LENGTH-TAG`. If the answer has the same
          `Tidemark-Columns`, it goes on from there, up to any byte that `Tidemark-Columns-End` names. Any other answer starts from the beginning.

        One request can take several pieces that have the same `node`. In place of `offset` and `length`, give `pieces=N,N,...`, with up to 64 of their offsets in ascending order.
        The answer has only those that the node has cached, so ask for each of the others by itself, and likewise to resume one that was cut. It begins with a line `OFFSET LENGTH-TAG DIGEST` for each of its pieces,
        followed by the shape if that piece is a stack. `#HASH` stands for the digest if the node has that hash. Then come an empty line, and each piece's frames in turn.
      security: [{}, {key: []}]
      parameters:
        - {$ref: "#/components/parameters/Offset"}
        - {name: resume, in: query, description: A token in place of offset., schema: {type: string}}
        - {name: length, in: query, description: Exactly this many bytes., schema: {$ref: "#/components/schemas/Count"}}
        - {name: page_bytes, in: query, description: Whole rows of up to this many bytes., schema: {type: integer, minimum: 1}}
        - name: pieces
          in: query
          description: The offsets of up to 64 listed pieces, in ascending order. With Tidemark-Accept-Columns, gives a table and the frames of those that the node has cached.
          schema: {type: string, pattern: "^[0-9]+(,[0-9]+){0,63}$"}
        - {name: Range, in: header, schema: {type: string}}
        - {name: If-Range, in: header, schema: {type: string}}
        - {name: If-Match, in: header, schema: {type: string}}
        - name: Tidemark-Accept-Patches
          in: header
          description: With zstd and the owner's key, lets one whole piece come as a stack of patches. It is 0, or N/BASE-TOTAL-TAG to resume one.
          schema: {type: string, pattern: "^(0|[0-9]+/[0-9]+-[0-9]+-[0-9a-f]{8})$"}
        - name: Tidemark-Accept-Columns
          in: header
          description: With zstd, lets one whole piece come as frames of columns. It is 0, or N/LENGTH-TAG to resume them.
          schema: {type: string, pattern: "^(0|[0-9]+/[0-9]+-[0-9a-f]{8})$"}
        - {name: Tidemark-Columns-End, in: header, description: The byte before which resumed frames stop., schema: {$ref: "#/components/schemas/Count"}}
      responses:
        "200": {$ref: "#/components/responses/Bytes"}
        "206": {$ref: "#/components/responses/Bytes"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: compare
      summary: Compare one piece with an earlier copy
      description: |
        `pull --base` and the Go client compare each piece with the same keys of an earlier copy, by `POST` to the export's URL with the `?offset=` and `&length=` of one
        listed piece. The body is one of three *questions*: for the piece's keys and some samples, for the rows that match some hashes, or for the cells
        that the client lacks. An empty answer means that the piece is better fetched whole.
        An answer that is not empty has a tag in `Tidemark-Columns`, and goes on after a cut as columns do, if the same body is sent again.
        A question is at most 1 MiB and an answer 8 MiB, and the package `internal/format/delta` describes them. They show nothing that is not in the export, so the URL alone is enough.
        The first question may name the earlier copy's instant. If a named snapshot holds that, and the request has the key that owns this export of a whole table, the answer has the changes at once.
        Check the result against the piece's digest, and fetch the whole piece if it differs.
      security: [{}, {key: []}]
      parameters:
        - {$ref: "#/components/parameters/Offset"}
        - {name: length, in: query, required: true, description: The piece's length., schema: {$ref: "#/components/schemas/Count"}}
        - {name: Tidemark-Accept-Columns, in: header, description: How much of an answer that was cut has arrived., schema: {type: string, pattern: "^(0|[0-9]+/[0-9]+-[0-9a-f]{8})$"}}
      requestBody:
        description: A question.
        content:
          application/octet-stream: {}
      responses:
        "200":
          description: The answer. A failure after this aborts the connection.
          headers:
            Tidemark-Checksum: {required: true, description: Of the whole export's text., schema: {$ref: "#/components/schemas/Checksum"}}
            Tidemark-Piece-Digest: {description: Of the piece., schema: {type: string, pattern: "^[0-9a-f]{32}$"}}
            Tidemark-Columns: {description: "LENGTH-TAG, unless the answer is empty.", schema: {type: string}}
          content:
            application/octet-stream: {}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteDownload
      summary: Finish the export
      security: []
      parameters: [{$ref: "#/components/parameters/Verified"}, {$ref: "#/components/parameters/SHA256"}]
      responses:
        "204": {description: "It has ended, now or before."}
        default: {$ref: "#/components/responses/Error"}

  /v1/deliveries:
    get:
      operationId: listDeliveries
      summary: List who took which rows of which instant, newest first (admin, partner)
      parameters:
        - {name: owner, in: query, description: A key's name., schema: {type: string}}
        - {name: table, in: query, schema: {type: string}}
        - {name: snapshot, in: query, description: "A snapshot's name, or a schedule's for all that it took.", schema: {type: string}}
        - {name: latest, in: query, description: "Only each partner's last request, in the order of the keys.", schema: {type: boolean}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 2000}}
        - {name: after, in: query, description: The next of an earlier answer., schema: {type: string}}
      responses:
        "200":
          description: Those that are active, or ended in the last 35 days. A partner sees only its own.
          content:
            application/json:
              schema:
                type: object
                required: [deliveries]
                properties:
                  deliveries: {type: array, items: {$ref: "#/components/schemas/Delivery"}}
                  next: {type: string, description: There may be more.}
        default: {$ref: "#/components/responses/Error"}

  /v1/copies:
    get:
      operationId: listCopies
      summary: List which partners have each schedule's latest snapshot (admin, partner)
      responses:
        "200":
          description: The schedules whose latest time was in the last 35 days. A partner sees only itself, in those that have a table of its own.
          content:
            application/json:
              schema:
                type: object
                required: [schedules]
                properties:
                  schedules: {type: array, items: {$ref: "#/components/schemas/ScheduleCopies"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/snapshots:
    post:
      operationId: createSnapshot
      summary: Pin and name an instant (admin)
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Sent"}, {$ref: "#/components/parameters/FirstSent"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name, tables]
              properties:
                name: {type: string}
                tables: {type: array, minItems: 1, items: {type: string}}
                lease_s: {type: number, minimum: 1, default: 28800}
      responses:
        "200": {$ref: "#/components/responses/Snapshot"}
        "201": {$ref: "#/components/responses/Snapshot"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listSnapshots
      summary: List live snapshots, with the tables that the key may use (admin, partner)
      responses:
        "200":
          description: The snapshots.
          content:
            application/json:
              schema:
                type: object
                required: [snapshots]
                properties: {snapshots: {type: array, items: {$ref: "#/components/schemas/Snapshot"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/snapshots/{name}:
    parameters: [{$ref: "#/components/parameters/Name"}]
    delete:
      operationId: deleteSnapshot
      summary: End a snapshot; its exports run on (admin)
      parameters: [{$ref: "#/components/parameters/IfMatch"}, {$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Sent"}, {$ref: "#/components/parameters/FirstSent"}]
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}

  /v1/schedules:
    post:
      operationId: createSchedule
      summary: Take a snapshot at set times (admin)
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Sent"}, {$ref: "#/components/parameters/FirstSent"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name, tables, cron]
              properties:
                name: {type: string}
                tables: {type: array, minItems: 1, items: {type: string}}
                cron: {type: string, example: "0 2 * * *"}
                time_zone: {type: string, default: UTC, description: An IANA name.}
                lease_s: {type: number, minimum: 1, default: 28800, description: Of each snapshot.}
      responses:
        "200": {$ref: "#/components/responses/Schedule"}
        "201": {$ref: "#/components/responses/Schedule"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listSchedules
      summary: List schedules (admin)
      responses:
        "200":
          description: The schedules.
          content:
            application/json:
              schema:
                type: object
                required: [schedules]
                properties: {schedules: {type: array, items: {$ref: "#/components/schemas/Schedule"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/schedules/{name}:
    parameters: [{$ref: "#/components/parameters/Name"}]
    get:
      operationId: getSchedule
      summary: Describe a schedule, with the tables that the key may use (admin, partner)
      responses:
        "200": {$ref: "#/components/responses/Schedule"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteSchedule
      summary: Stop a schedule; its snapshots live on (admin)
      parameters: [{$ref: "#/components/parameters/IfMatch"}, {$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Sent"}, {$ref: "#/components/parameters/FirstSent"}]
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}

  /v1/sources:
    post:
      operationId: followSource
      summary: Become a source's follower, and create the source if need be (admin)
      description: Once it is answered, nothing that an earlier follower has sent takes effect. A source that has been released gives 409 `deposed`. It needs cluster version 6.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Sent"}, {$ref: "#/components/parameters/FirstSent"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name]
              properties:
                name: {type: string}
                tables: {type: array, nullable: true, maxItems: 4096, items: {type: string}, description: "They need not exist yet. One that is left out becomes an ordinary table, which needs the source to be whole."}
                adopt: {type: boolean, description: Take ordinary tables that exist. The source then has no position until it has been copied again.}
                lease_s: {type: number, default: 28800, description: Of the pin that a split takes.}
      responses:
        "200": {$ref: "#/components/responses/Follower"}
        "201": {$ref: "#/components/responses/Follower"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listSources
      summary: List the sources that have not been released (admin, monitor)
      responses:
        "200":
          description: The sources.
          content:
            application/json:
              schema: {type: object, required: [sources], properties: {sources: {type: array, items: {$ref: "#/components/schemas/Source"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sources/{name}:
    parameters: [{$ref: "#/components/parameters/Name"}]
    get:
      operationId: getSource
      summary: Describe a source (admin, monitor)
      responses:
        "200": {$ref: "#/components/responses/Source"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteSource
      summary: Delete a source with its tables, or free the name of one that has been released (admin)
      parameters: [{$ref: "#/components/parameters/IfMatch"}, {$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Sent"}, {$ref: "#/components/parameters/FirstSent"}]
      responses:
        "202": {$ref: "#/components/responses/Pending"}
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /v1/sources/{name}/steps:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      operationId: takeStep
      summary: Take a follower's step (admin)
      description: |
        Every step is safe to repeat. A commit, a restart, a resume and the first split after any of those need a higher `step` than any before, and end the turns of the earlier ones. The others give the present number.

        - `commit` says that the tables are whole at `position`. To commit rows with it, send a transaction with Tidemark-Follower and Tidemark-Position instead.
        - `split` pins the tables if they are whole, and lets the follower write anything up to `position`. Those calls have Tidemark-Follower, and may also create, alter, replace and delete the tables.
        - `leap` is a split that gives up the scheduled times which it passes, and `restart` one that voids the position, for a new copy.
        - `resume` only ends the earlier turns, so that the answer says for certain where they have left the source.
        - `refresh` says that the follower runs. `note` and `tables` replace those, if `serial` is higher than the last. `stop` gives its reason in `text`.
        - `release` answers the request whose number is in `serial`.

        409 `deposed` means that it is no longer the follower. `out_of_turn` means that the step is old, or that the position goes back or is short of `reach`.
        `snapshot_due` means that the position's time is after `due`: commit just the transactions up to then, with that as the time.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [follower, action]
              properties:
                follower: {type: string}
                step: {$ref: "#/components/schemas/Count"}
                action: {type: string, enum: [commit, split, leap, restart, resume, refresh, note, tables, stop, release]}
                position: {type: object, additionalProperties: false, required: [lsn, time], properties: {lsn: {$ref: "#/components/schemas/LSN"}, time: {type: string, format: date-time}}}
                text: {type: string, description: A note has up to 512 KiB.}
                serial: {$ref: "#/components/schemas/Count"}
                tables: {type: array, items: {type: string}}
                adopt: {type: boolean}
      responses:
        "200": {$ref: "#/components/responses/Source"}
        default: {$ref: "#/components/responses/Error"}
  /v1/sources/{name}/release:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      operationId: releaseSource
      summary: Ask a source's follower to catch up, and to make its tables ordinary ones (admin)
      description: The request stands for 10 s. Send it again with `renew` until the answer has `released`, and without if the source is no longer `releasing`.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Sent"}, {$ref: "#/components/parameters/FirstSent"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                force: {type: boolean, description: Do not wait for the follower. The tables must be whole.}
                as_is: {type: boolean, description: "Do not wait, and take the tables even with a part of a transaction or of a copy."}
                renew: {type: boolean}
      responses:
        "200":
          description: Where the source stands.
          content:
            application/json:
              schema: {type: object, additionalProperties: false, required: [source], properties: {released: {type: boolean}, source: {$ref: "#/components/schemas/Source"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/keys:
    post:
      operationId: createKey
      summary: Create an API key (admin)
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Sent"}, {$ref: "#/components/parameters/FirstSent"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Key"}}}
      responses:
        "201": {$ref: "#/components/responses/NewKey"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listKeys
      summary: List keys, without their secrets (admin)
      responses:
        "200":
          description: The keys.
          content:
            application/json:
              schema:
                type: object
                required: [keys]
                properties: {keys: {type: array, items: {$ref: "#/components/schemas/Key"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/keys/{name}:
    parameters: [{$ref: "#/components/parameters/Name"}]
    patch:
      operationId: changeKey
      summary: Change a key, and end the exports that it no longer allows (admin)
      parameters: [{$ref: "#/components/parameters/IfMatch"}, {$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Sent"}, {$ref: "#/components/parameters/FirstSent"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: What is left out stays. A list replaces the key's own, and a table that it names leaves the other list.
              additionalProperties: false
              minProperties: 1
              properties:
                tables: {type: array, items: {type: string}}
                grants: {type: array, items: {$ref: "#/components/schemas/Grant"}}
                max_exports: {type: integer, minimum: 0}
                max_lease_s: {type: number, minimum: 1}
                expires_at: {type: string, format: date-time, nullable: true, description: Null means never.}
                widen: {type: boolean, default: false, description: "Without it, a change gets 400 if it would show more rows or columns of a table on which the key has a grant. Once the key has been changed, a request with a list needs this or If-Match for a further table, a later expiry or a higher limit."}
      responses:
        "200": {$ref: "#/components/responses/ChangedKey"}
        "202": {$ref: "#/components/responses/ChangedKey"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteKey
      summary: Revoke a key and end its exports (admin)
      parameters: [{$ref: "#/components/parameters/IfMatch"}, {$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Sent"}, {$ref: "#/components/parameters/FirstSent"}]
      responses:
        "202": {$ref: "#/components/responses/Pending"}
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}

  /v1/keys/{name}/rotate:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      operationId: rotateKey
      summary: Give a key a new secret (admin)
      description: Its exports run on, but the URLs and S3 credentials that an earlier secret was given end with that. A repeat with the same Idempotency-Key gets the same secret.
      parameters: [{$ref: "#/components/parameters/IfMatch"}, {$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Sent"}, {$ref: "#/components/parameters/FirstSent"}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                overlap_s: {type: number, minimum: 0, default: 0, description: The longest that any earlier secret goes on working.}
      responses:
        "200": {$ref: "#/components/responses/NewKey"}
        "202": {$ref: "#/components/responses/NewKey"}
        default: {$ref: "#/components/responses/Error"}

  /v1/nodes/{id}:
    parameters: [{name: id, in: path, required: true, schema: {type: integer}}]
    delete:
      operationId: removeNode
      summary: Drain a node, and then remove it (admin)
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Sent"}, {$ref: "#/components/parameters/FirstSent"}]
      responses:
        "204": {description: Draining has begun.}
        default: {$ref: "#/components/responses/Error"}

  /v1/nodes/{id}/cordon:
    parameters: [{name: id, in: path, required: true, schema: {type: integer}}]
    post:
      operationId: cordonNode
      summary: Move a node's leaderships away, and keep its replicas for it for some time (admin)
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Sent"}, {$ref: "#/components/parameters/FirstSent"}]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, additionalProperties: false, required: [for_s], properties: {for_s: {type: number, minimum: 1}}}}}
      responses:
        "204": {description: "The cordon has replaced any earlier one, and the leaderships have begun to move."}
        default: {$ref: "#/components/responses/Error"}

  /v1/nodes/{id}/uncordon:
    parameters: [{name: id, in: path, required: true, schema: {type: integer}}]
    post:
      operationId: uncordonNode
      summary: End a node's cordon (admin)
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Sent"}, {$ref: "#/components/parameters/FirstSent"}]
      responses:
        "204": {description: The node has no cordon.}
        default: {$ref: "#/components/responses/Error"}

  /v1/upgrade/finish:
    post:
      operationId: finishUpgrade
      summary: Turn on the formats of the release that every node runs (admin)
      description: It gets 409 `in_use` while a node is down, has a full disk, or runs an earlier release than another.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Sent"}, {$ref: "#/components/parameters/FirstSent"}]
      responses:
        "200":
          description: No node can run a release that does not know this version.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [cluster_version, raised]
                properties:
                  cluster_version: {type: integer}
                  raised: {type: boolean, description: False if the cluster had that version already.}
        default: {$ref: "#/components/responses/Error"}

  /v1/nodes/{id}/give-up:
    parameters: [{name: id, in: path, required: true, schema: {type: integer}}]
    post:
      operationId: giveUpNode
      summary: Say that a node will never run again (admin)
      description: It gets 409 while the node runs. The bearer may also be the proof of the cluster's secret that init takes. The call then works while the meta group is down.
      responses:
        "200":
          description: The meta group has recorded it.
          content: {application/json: {schema: {$ref: "#/components/schemas/GivenUp"}}}
        "202":
          description: The meta group is still down. The running nodes act on the word until they restart, and it is recorded once that group is back.
          content: {application/json: {schema: {$ref: "#/components/schemas/GivenUp"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/recovery:
    get:
      operationId: planMetaRecovery
      summary: Say whether the meta group has lost its majority, and what a recovery would do (admin)
      description: While that group is down, the bearer must be the proof of the cluster's secret that init takes. It gets 409 while a member is down and has not been given up.
      parameters:
        - {name: finished, in: query, description: "The plan's loads that had finished, separated by commas. Each is named by its id, its table or its restore.", schema: {type: string}}
        - {name: unfinished, in: query, description: Those that had not., schema: {type: string}}
      responses:
        "200": {description: The plan., content: {application/json: {schema: {$ref: "#/components/schemas/MetaRecovery"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: recoverMeta
      summary: Recover the meta group (admin)
      description: It takes the same bearer. It gets 409 `conflict` if the plan no longer holds. A repeat gets an answer without a plan. It takes the same lists of loads as the request for the plan, and gets 428 unless they name every one.
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, additionalProperties: false, required: [plan], properties: {plan: {type: string}, finished: {type: array, items: {type: string}}, unfinished: {type: array, items: {type: string}}}}}}
      responses:
        "200": {description: What was done., content: {application/json: {schema: {$ref: "#/components/schemas/MetaRecovery"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/nodes/vouch:
    get:
      operationId: listRuns
      summary: List the processes that a vouch would cover (admin)
      description: The bearer may also be the proof of the cluster's secret that init takes. The call then works while the meta group is down.
      responses:
        "200":
          description: The nodes that are running.
          content: {application/json: {schema: {$ref: "#/components/schemas/Runs"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: vouch
      summary: Say that the disks of some processes were not rolled back to images (admin)
      description: A process that started later is not covered, so a request that arrives late does no harm. The bearer may also be the proof of the cluster's secret that init takes. The call then works while the meta group is down.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Runs"}}}
      responses:
        "200":
          description: Those that took the word. If none is running, the answer is 412.
          content: {application/json: {schema: {$ref: "#/components/schemas/Runs"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/nodes/can-stop:
    get:
      operationId: canStop
      summary: Check that every range would serve if some nodes stopped (admin, monitor)
      parameters: [{name: ids, in: query, required: true, description: Separated by commas., schema: {type: string}}]
      responses:
        "200":
          description: The answer, and the outages that there would be.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [can_stop, outages]
                properties:
                  can_stop: {type: boolean}
                  outages: {$ref: "#/components/schemas/Outages"}
        default: {$ref: "#/components/responses/Error"}

  /v1/status:
    get:
      operationId: status
      summary: Describe the cluster (admin, monitor)
      description: The bearer may also be the proof of the cluster's secret that init takes. The call then works while the meta group is down.
      responses:
        "200":
          description: The figures from the nodes' last reports.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}

  /metrics:
    get:
      operationId: metrics
      summary: Give this node's metrics and the cluster's gauges (admin, monitor)
      responses:
        "200":
          description: Prometheus's text format.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    key: {type: http, scheme: bearer}

  parameters:
    DiscardWrites: {name: discard_writes, in: query, description: "Lets a replacement finish although its table has been written to since it began. Those writes go with the old rows. Before cluster version 6, a replacement needs this.", schema: {type: boolean}}
    Verified: {name: verified, in: query, description: "Reports a whole, checked copy.", schema: {type: boolean}}
    SHA256: {name: sha256, in: query, description: "Does the same, and leaves the hash of the export's bytes for the cluster to keep, unchecked.", schema: {type: string, pattern: "^[0-9a-fA-F]{64}$"}}
    Table: {name: table, in: path, required: true, schema: {type: string}}
    Name: {name: name, in: path, required: true, schema: {type: string}}
    LoadPartID: {name: part, in: path, required: true, schema: {type: string}}
    LoadID: {name: id, in: path, required: true, schema: {type: string}}
    ExportID: {name: id, in: path, required: true, schema: {type: string}}
    Offset: {name: offset, in: query, description: Zero if left out., schema: {$ref: "#/components/schemas/Count"}}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: A repeat with the same API key, header and body takes effect once. It must not be blank.
      schema: {type: string}
    IfMatch:
      name: If-Match
      in: header
      description: The etag of what is to be deleted or changed. A deletion needs either this or both Idempotency-Key and Tidemark-Sent, and otherwise gets 428.
      schema: {type: string}
    Prefer:
      name: Prefer
      in: header
      description: With respond-async, a whole export whose size is not known after a change of columns gets 202, and not 429.
      schema: {type: string}
    FirstSent:
      name: Tidemark-First-Sent
      in: header
      description: The Tidemark-Sent of the request's first try, the same in every retry. A transaction that is sent over 10 minutes after it gets its outcome if that is still known, and otherwise 412. Once the meta group has been recovered, an admin's change with an Idempotency-Key needs this or If-Match, and otherwise gets 428. One from before the recovery whose answer is lost gets condition_failed.
      schema: {type: string, pattern: "^[0-9]+$"}
    Sent:
      name: Tidemark-Sent
      in: header
      description: When this try was sent, in the microseconds that answers give as Tidemark-Time. A request that comes too late, or is dated in the future, gets 409 conflict. A transaction that has an Idempotency-Key needs it, and otherwise gets 428.
      schema: {type: string, pattern: "^[0-9]+$"}

  responses:
    Source:
      description: The source.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Source"}
    Follower:
      description: The new follower's id, and where the source stands.
      content:
        application/json:
          schema: {type: object, additionalProperties: false, required: [follower, source], properties: {follower: {type: string}, source: {$ref: "#/components/schemas/Source"}}}
    Backup:
      description: The tables as they were at the instant, and the settings.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [snapshot, snapshot_ts, settings]
            properties:
              snapshot: {type: string}
              snapshot_ts: {$ref: "#/components/schemas/Timestamp"}
              snapshot_time: {$ref: "#/components/schemas/SnapshotTime"}
              tables:
                type: array
                items:
                  type: object
                  additionalProperties: false
                  required: [definition, rows, bytes]
                  properties:
                    definition: {$ref: "#/components/schemas/Table"}
                    rows: {$ref: "#/components/schemas/Count"}
                    bytes: {type: integer, format: int64, description: Of NDJSON. Soon after a change of columns it is only an estimate.}
                    checksum: {type: string, description: Of that NDJSON. It is left out while bytes is an estimate.}
                    source: {$ref: "#/components/schemas/SourcePosition"}
                    snapshot_ts: {$ref: "#/components/schemas/Timestamp"}
              missing_sources: {type: array, items: {type: string}, description: The sources that have no whole state to give. Their tables are left out.}
              settings: {$ref: "#/components/schemas/Settings"}
    Pieces:
      description: Consecutive pieces. There are none only at the end of the file.
      content:
        application/json:
          schema:
            type: object
            required: [pieces]
            properties:
              pieces:
                type: array
                items:
                  type: object
                  additionalProperties: false
                  required: [offset, bytes, checksum, node]
                  properties:
                    offset: {$ref: "#/components/schemas/Count"}
                    bytes: {$ref: "#/components/schemas/Count"}
                    checksum: {$ref: "#/components/schemas/Checksum"}
                    node: {type: string, description: The URL of the node that caches it.}
    LoadPart:
      description: The state of a part of a load.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [stored]
            properties:
              stored: {type: boolean}
              id: {type: string, description: Only for a part that has just been begun.}
              node: {type: string, description: "The URL of the node that builds it, to which any other passes its calls."}
    Pending:
      description: The change has been made, but nodes that are out of reach could still serve without it. Send the same request again until it gets 204.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [waiting_for]
            properties:
              waiting_for: {type: array, items: {type: integer}, description: "The ids of the nodes that must return, or be given up."}
    Table:
      description: The table.
      content: {application/json: {schema: {$ref: "#/components/schemas/Table"}}}
    Exports:
      description: The exports. A partner sees only its own.
      content:
        application/json:
          schema:
            type: object
            required: [exports]
            properties: {exports: {type: array, items: {$ref: "#/components/schemas/Export"}}}
    Export:
      description: The export.
      content: {application/json: {schema: {$ref: "#/components/schemas/Export"}}}
    Snapshot:
      description: The snapshot.
      content: {application/json: {schema: {$ref: "#/components/schemas/Snapshot"}}}
    Schedule:
      description: The schedule.
      content: {application/json: {schema: {$ref: "#/components/schemas/Schedule"}}}
    ChangedKey:
      description: The key as it is now. With 202 the change has been made, but nodes that are out of reach could still serve by the old key.
      content: {application/json: {schema: {$ref: "#/components/schemas/Key"}}}
    NewKey:
      description: The key, with its secret, which is not shown again.
      content: {application/json: {schema: {allOf: [{$ref: "#/components/schemas/Key"}, {required: [key]}]}}}
    Bytes:
      description: Bytes of the export. A failure after this aborts the connection.
      headers:
        ETag: {required: true, description: "Strong for plain bytes. A zstd or patched body has a weak one of its own, which a Range request cannot name.", schema: {type: string}}
        Accept-Ranges: {required: true, description: Only a list of parts has none., schema: {type: string, enum: [bytes, none]}}
        Content-Disposition: {required: true, schema: {type: string}}
        Tidemark-Checksum: {required: true, description: Of the whole export's text., schema: {$ref: "#/components/schemas/Checksum"}}
        Tidemark-Piece-Digest: {description: "Of the whole piece, if the answer lies within one.", schema: {type: string, pattern: "^[0-9a-f]{32}$"}}
        Tidemark-Piece-Hash: {description: "Of that piece's text and checksum, if the node has it.", schema: {type: string, pattern: "^[0-9a-f]{32}$"}}
        Tidemark-Patched: {description: "BASE-TOTAL-TAG. The body is a stack of patches.", schema: {type: string}}
        Tidemark-Columns: {description: "LENGTH-TAG. The body is frames of columns.", schema: {type: string}}
        Tidemark-Resume-Token: {description: On a page that is not the last., schema: {type: string}}
        Tidemark-Complete: {description: On the last page., schema: {type: boolean}}
      content:
        application/x-ndjson: {}
        application/zstd: {}
        application/vnd.apache.parquet: {}
        application/json: {schema: {$ref: "#/components/schemas/Parts"}}
        text/csv: {}
        application/octet-stream: {}
    Error:
      description: A refusal or a failure. To a download without Range, 429 and 503 have no body unless Accept names JSON.
      headers:
        Tidemark-Error: {required: true, schema: {$ref: "#/components/schemas/Code"}}
        Retry-After: {description: "With 429 and 503, and with a 504 that takes their place.", schema: {type: integer}}
        Tidemark-Settled: {description: With a 413 that is recorded as its transaction's outcome., schema: {type: string, enum: ["true"]}}
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error:
                type: object
                additionalProperties: false
                required: [code, message]
                properties:
                  code: {$ref: "#/components/schemas/Code"}
                  message: {type: string, minLength: 1}
                  reason: {$ref: "#/components/schemas/Reason"}
                  op_index: {type: integer, minimum: 0, description: "The place, from 0, of a transaction's operation that failed."}
                  due_in_s: {type: number, description: "When a schedule will take the snapshot that an export asked for, if it will."}

  schemas:
    ContinuousBackup:
      type: object
      additionalProperties: false
      required: [location, interval_s, round]
      properties:
        id: {type: string, description: Only in lists.}
        location: {type: string, maxLength: 1024}
        interval_s: {type: number, minimum: 1}
        round: {type: integer, format: int64, minimum: 1}
        keep_round: {type: integer, format: int64, description: Only in requests. The round of the last instant that is stored.}
        covered_at: {type: string, format: date-time, description: That instant.}
    Timestamp: {type: string, pattern: "^[0-9]+$", description: An unsigned 64-bit integer.}
    Count: {type: integer, format: int64, minimum: 0}
    Checksum: {type: string, pattern: "^[0-9a-f]{16}$", description: The sum of the lines' CRC-32s modulo 2^64.}
    Format: {type: string, enum: [ndjson, csv, parquet, ndjson.zst, csv.zst], description: A request without one gets ndjson.}
    Parts:
      type: object
      additionalProperties: false
      required: [parts]
      properties:
        next: {type: string, description: More parts follow.}
        parts:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [name, url, rows, bytes, offset, sha256, first_key, last_key]
            properties:
              name: {type: string, description: "Names sort in key order, and differ between instants."}
              url: {type: string, description: "It names the node that caches the part, but its path works on any."}
              rows: {$ref: "#/components/schemas/Count"}
              bytes: {$ref: "#/components/schemas/Count"}
              offset: {type: integer, description: "The sum of the bytes of the parts before it, which is what progress counts."}
              sha256: {type: string, description: It is also the part's ETag.}
              first_key: {description: "An object, or null in the one part of an export without rows."}
              last_key: {description: Likewise.}
    Recovery:
      type: object
      additionalProperties: false
      required: [lost, ends_exports, ends_snapshots, recovered]
      properties:
        plan: {type: string, description: Names what `lost` says. It is absent if no range is lost.}
        lost: {type: array, items: {$ref: "#/components/schemas/LostRange"}}
        ends_exports: {type: array, items: {type: string}}
        ends_snapshots: {type: array, items: {type: string}}
        recovered: {type: array, items: {$ref: "#/components/schemas/LostRange"}, description: "The ranges of all plans that have begun, the oldest first."}

    MetaRecovery:
      type: object
      additionalProperties: false
      required: [done, gone, keys, tables, table_changes, in_doubt, ends_exports, ends_snapshots]
      properties:
        plan: {type: string, description: Names the rest. It is absent if the meta group has its majority.}
        done: {type: boolean}
        source: {type: integer, description: The node whose replica the group goes on from.}
        gone: {type: array, items: {type: integer}, description: The nodes that are given up.}
        keys:
          type: array
          description: Every API key that will work. One may have been deleted, rotated or limited since any running node last heard.
          items: {type: object, additionalProperties: false, required: [name, role], properties: {name: {type: string}, role: {type: string}}}
        tables: {type: array, items: {type: string}}
        table_changes:
          type: array
          description: The tables whose replicas show the catalog to be out of date. One that is `set_aside` has a new name, since it is an unfinished load, or may have been deleted or replaced.
          items: {type: object, additionalProperties: false, required: [table, change], properties: {table: {type: string}, change: {type: string, enum: [deleted, found, altered, unaltered, set_aside]}}}
        loads:
          type: array
          description: The loads and creations of tables whose end no running node knows, if any. The rest of the plan counts one without an `end` as unfinished.
          items:
            type: object
            additionalProperties: false
            required: [id, table, used]
            properties:
              id: {type: string}
              table: {type: string}
              restore: {type: string}
              used: {type: boolean, description: "It has been written, pinned or altered, and so had finished. False says nothing."}
              end: {type: string, enum: [finished, unfinished]}
        in_doubt:
          type: array
          description: Each range's part of the transactions that were under way, and may be torn.
          items:
            type: object
            additionalProperties: false
            required: [transaction, table, first_key, last_key]
            properties: {transaction: {type: string}, table: {type: string}, first_key: {type: object}, last_key: {type: object}}
        ends_exports: {type: array, items: {type: string}}
        ends_snapshots: {type: array, items: {type: string}}

    LostRange:
      type: object
      description: Keys whose last writes may be lost.
      additionalProperties: false
      required: [sources, empty, unreadable, torn, unconfirmed, done]
      properties:
        from: {type: object, description: The first key. It is absent at the table's start.}
        before: {type: object, description: The first key after the range. It is absent at the table's end.}
        replaced: {type: boolean, description: Present if a load has replaced these rows. The range is needed only for the outcomes of their transactions.}
        sources: {type: array, items: {type: integer}, description: "The nodes whose replicas it is rebuilt from, the best first."}
        empty: {type: array, items: {$ref: "#/components/schemas/KeySpan"}, description: Keys of which no replica is left.}
        unreadable: {type: array, items: {$ref: "#/components/schemas/KeySpan"}, description: Keys that a bad block hides. Any row there may be missing or out of date.}
        torn: {type: array, items: {$ref: "#/components/schemas/NamedTransaction"}, description: "Committed transactions that may lose their writes to these keys, and keep their others."}
        torn_after: {type: string, description: "Present if `torn` may be incomplete. Any transaction that wrote to these keys after this timestamp may be torn."}
        unconfirmed: {type: array, items: {$ref: "#/components/schemas/NamedTransaction"}, description: "Transactions that are kept whole, although nobody can tell whether they had committed."}
        plan: {type: string, description: Present once it has begun.}
        done: {type: boolean}

    NamedTransaction:
      type: object
      additionalProperties: false
      required: [ts]
      properties:
        ts: {type: string, description: "Its commit timestamp, which is the version of the rows that it wrote."}
        first_key: {type: object, description: The first key that it wrote. Only a range's first 100 unconfirmed transactions have it.}
        last_key: {type: object, description: Likewise the last.}

    KeySpan:
      type: object
      additionalProperties: false
      properties: {from: {type: object}, before: {type: object}}

    Reason: {type: string, enum: [lease, idle, budget, released, recovered]}
    Code:
      type: string
      enum: [bad_request, bad_token, unauthorized, forbidden, not_found, table_not_found, row_not_found,
        export_not_found, snapshot_not_found, method_not_allowed, condition_failed, overflow, conflict,
        already_exists, in_use, past_end, snapshot_expired, snapshot_late, snapshot_due, source_owned, deposed, out_of_turn,
        table_written, precondition_failed, precondition_required,
        too_large, range_not_satisfiable, busy, unavailable, outcome_unknown]
    Table:
      type: object
      additionalProperties: false
      required: [name, primary_key, columns]
      properties:
        name: {type: string}
        etag: {$ref: "#/components/schemas/ETag"}
        primary_key: {type: array, minItems: 1, items: {type: string}}
        columns: {type: array, items: {$ref: "#/components/schemas/Column"}}
    Column:
      type: object
      additionalProperties: false
      required: [name, type]
      properties:
        name: {type: string}
        type:
          type: string
          enum: [int64, decimal, float64, bool, string, timestamp, date, uuid, json, bytes]
          description: In a row, a date is a string such as 2027-01-08, a uuid its usual text, json any JSON value, and bytes a string of base64. A key may have int64, string, timestamp, date and uuid.
        nullable: {type: boolean}
        scale: {type: integer, description: A decimal's places; 2 if left out.}
    Row:
      type: object
      additionalProperties: false
      required: [row, version]
      properties: {row: {type: object}, version: {$ref: "#/components/schemas/Timestamp"}}
    Op:
      type: object
      additionalProperties: false
      required: [op, table]
      properties:
        op: {type: string, enum: [put, update, delete, add]}
        table: {type: string}
        row: {type: object, description: For put.}
        key: {type: object, description: "For update, delete and add."}
        set: {type: object, minProperties: 1, description: "For update: the new values of some columns outside the key."}
        column: {type: string, description: For add.}
        delta: {description: For add; a string for a decimal., oneOf: [{type: integer, format: int64}, {type: string}]}
        min: {description: "For add, in the form of delta. A sum below it gives condition_failed.", oneOf: [{type: integer, format: int64}, {type: string}]}
        if_version: {$ref: "#/components/schemas/Timestamp"}
        allow_year_zero: {type: boolean, description: "For a put or an update that writes back a time in the year 0000, which release 0.1 could store, and which PostgreSQL and Python cannot read."}
    Grant:
      type: object
      description: The slice of a table to which a partner is confined. In an export, only an admin is shown it.
      additionalProperties: false
      required: [table]
      properties:
        table: {type: string}
        columns: {$ref: "#/components/schemas/SliceColumns"}
        where: {$ref: "#/components/schemas/Where"}
        dropped_columns:
          type: array
          description: Dropped columns that the partner still has at earlier instants. A change of grants keeps only those that it names, and no request can add one.
          items: {type: string}
    SliceColumns:
      type: array
      description: The only columns to export. They must include the key's, and come out in the table's order.
      minItems: 1
      items: {type: string}
    Where:
      type: array
      description: Conditions that each exported or deleted row meets. A null meets only "is null".
      maxItems: 64
      items:
        type: object
        additionalProperties: false
        required: [column, op]
        properties:
          column: {type: string}
          op: {type: string, enum: ["=", "!=", "<", "<=", ">", ">=", in, is null, is not null]}
          value: {nullable: true, description: 'Written as in a row, though a decimal may be a number. A list for "in", and none for the tests for null.'}
    ScheduleCopies:
      type: object
      additionalProperties: false
      required: [schedule, snapshot, due_at, closes_at, live, partners]
      properties:
        schedule: {type: string}
        snapshot: {type: string, description: "The one for its latest time, even if that has yet to be taken, or has ended."}
        due_at: {type: string, format: date-time}
        closes_at: {type: string, format: date-time, description: "The end of the lease or the schedule's next time, whichever is first."}
        live: {type: boolean}
        partners:
          type: array
          description: Each partner's key that may take a table of the schedule, with those that need attention first.
          items:
            type: object
            additionalProperties: false
            required: [partner, state, tables]
            properties:
              partner: {type: string}
              state: {type: string, enum: [delivered, pulling, missing]}
              tables: {type: array, description: The worst first., items: {$ref: "#/components/schemas/TableCopy"}}
    TableCopy:
      type: object
      additionalProperties: false
      required: [table, state, exports, sent_bytes]
      properties:
        table: {type: string}
        state: {type: string, enum: [failed, repeating, pulling, not_begun, delivered]}
        reason: {type: string, description: "Why the last export ended, if it has failed."}
        exports: {type: integer}
        bytes: {type: integer, description: Of the newest export that has been measured.}
        sent_bytes: {type: integer, description: "Of all the exports, uncompressed, and with repeats."}
    Delivery:
      type: object
      additionalProperties: false
      required: [export, owner, table, format, snapshot_ts, state, sent_bytes, verified]
      properties:
        export: {type: string, description: The export's id.}
        owner: {type: string, description: The key's name.}
        table: {type: string}
        format: {$ref: "#/components/schemas/Format"}
        snapshot_ts: {$ref: "#/components/schemas/Timestamp"}
        snapshot_time: {type: string, format: date-time}
        late_s: {$ref: "#/components/schemas/Lateness"}
        snapshot: {type: string}
        since: {type: string, description: "The earlier snapshot, if it took changes."}
        columns: {$ref: "#/components/schemas/SliceColumns"}
        where: {$ref: "#/components/schemas/Where"}
        grant: {$ref: "#/components/schemas/Grant"}
        key_revision: {type: integer, minimum: 1, description: "How often its owner's key has been changed so far. Absent if never, in lists, and once it has ended."}
        rows: {type: integer, format: int64}
        bytes: {type: integer, format: int64}
        checksum: {type: string}
        state: {type: string, enum: [preparing, active, released, expired]}
        reason: {$ref: "#/components/schemas/Reason"}
        created_at: {type: string, format: date-time}
        ended_at: {type: string, format: date-time}
        sent_bytes: {type: integer, format: int64, description: "Uncompressed, and with repeats."}
        verified: {type: boolean, description: "Its client has reported a whole, checked copy."}
        sha256: {type: string}
    ExportRequest:
      type: object
      additionalProperties: false
      required: [table]
      properties:
        table: {type: string}
        format: {$ref: "#/components/schemas/Format"}
        lease_s: {type: number, minimum: 1, default: 28800, description: "The longest that the export lives. It is at most the snapshot's lease, and a partner's max_lease_s, which also caps the default."}
        idle_s: {type: number, minimum: 1, default: 1800, description: The export ends after this long without use.}
        storage_budget_bytes: {type: integer, format: int64, minimum: 0, description: The export ends once its held_bytes passes this. By default it has no budget.}
        snapshot: {type: string, description: "A named snapshot whose instant to take, or a schedule for the snapshot of its latest time."}
        max_late_s: {type: number, minimum: 1, default: 5, description: "How long after its time a schedule may have taken `snapshot` or `since`. A later one gives 409 `snapshot_late`. It needs cluster version 6."}
        since:
          type: string
          description: >-
            With `snapshot`, asks for the net changes from this earlier live snapshot, given by its full name. Each row begins with a column `_op`,
            which is `upsert` or `delete`, and a delete has only its key and nulls. The export holds both instants, and `held_bytes` is the sum of what each holds.
        columns: {$ref: "#/components/schemas/SliceColumns"}
        where: {$ref: "#/components/schemas/Where"}
    Export:
      type: object
      description: One that is preparing, or that ended while it was, has no rows, bytes, checksum, url or urls. Every other has them.
      additionalProperties: false
      required: [id, table, format, state, snapshot_ts, owner, expires_at, held_bytes]
      properties:
        id: {type: string}
        table: {type: string}
        format: {$ref: "#/components/schemas/Format"}
        state: {type: string, enum: [preparing, active, released, expired]}
        progress: {type: number, minimum: 0, maximum: 1, description: "The share of the work that is done, while it is preparing. It can fall when a node fails."}
        reason: {$ref: "#/components/schemas/Reason"}
        snapshot_ts: {$ref: "#/components/schemas/Timestamp"}
        snapshot_time: {$ref: "#/components/schemas/SnapshotTime"}
        late_s: {$ref: "#/components/schemas/Lateness"}
        source: {$ref: "#/components/schemas/SourcePosition"}
        snapshot: {type: string, description: "The snapshot's own name, even if a schedule's was given."}
        since: {type: string, description: The earlier snapshot of an export of changes.}
        since_ts: {$ref: "#/components/schemas/Timestamp"}
        owner: {type: string, description: The name of the key that created it.}
        expires_at: {type: string, format: date-time}
        rows: {$ref: "#/components/schemas/Count"}
        bytes: {$ref: "#/components/schemas/Count"}
        checksum: {$ref: "#/components/schemas/Checksum"}
        slice_id: {type: string, description: "Opaque. Two exports of one table and instant that share it have the same rows, which equal checksums do not show. Only an active export has it, and lists leave it out."}
        encoder: {type: string, description: "What makes Parquet or compressed text, with its version. The bytes are then those of all parts, or of the compressed file."}
        text_bytes: {type: integer, description: "With an encoder, the length of the text that the checksum is of. For Parquet that is NDJSON. Absent if it is 0."}
        parts: {type: integer, minimum: 1, description: How many an export with an encoder has.}
        held_bytes: {$ref: "#/components/schemas/Count"}
        url: {type: string}
        urls: {type: array, minItems: 1, maxItems: 16, items: {type: string}}
        storage_budget_bytes: {$ref: "#/components/schemas/Count"}
        lease_left_s: {type: number}
        sha256: {type: string, description: "Of the export's bytes, if the DELETE that finished it gave one."}
        verified: {type: boolean, description: "Its client ended it with the report of a whole, checked copy."}
        confirmed_bytes: {$ref: "#/components/schemas/Count"}
        sent_bytes: {$ref: "#/components/schemas/Count"}
        bytes_per_s: {$ref: "#/components/schemas/Count"}
        limited_by: {type: string, enum: [link, cluster, disk], description: What holds its download back. Absent while there is none.}
        schema: {$ref: "#/components/schemas/Table"}
        where: {$ref: "#/components/schemas/Where"}
        grant: {$ref: "#/components/schemas/Grant"}
        s3: {$ref: "#/components/schemas/S3"}
    S3:
      type: object
      description: |
        Opens an active Parquet export to S3's tools, path-style and read-only. Lists leave it out.
        The endpoint has both versions of ListObjects, HeadObject, GetObject with one range, HeadBucket and GetBucketLocation.
        It takes Signature Version 4 in the Authorization header, for any region, dated within 15 minutes of the node's clock.
        Errors are in S3's XML. Another export's prefix is 403, and everything is 410 once the export has ended.
        A request that would get 429 or 503 is held for up to 20 s first.
      additionalProperties: false
      required: [endpoint, endpoints, region, bucket, prefix, access_key_id, secret_access_key]
      properties:
        endpoint: {type: string}
        endpoints: {type: array, items: {type: string}, description: "That one, and then others that serve the same."}
        region: {type: string}
        bucket: {type: string}
        prefix: {type: string, description: "ID/TABLE/, which holds only the parts. ID/manifest.json is as pull writes it."}
        access_key_id: {type: string}
        secret_access_key: {type: string}
    Manifest:
      type: object
      required: [export_id, table, format, owner, snapshot_ts, schema, rows, bytes, parts, signature]
      properties:
        export_id: {type: string}
        table: {type: string}
        format: {$ref: "#/components/schemas/Format"}
        owner: {type: string, description: "The key that made the export. Its grant, which is not shown, may have narrowed the rows."}
        snapshot_ts: {$ref: "#/components/schemas/Timestamp"}
        snapshot_time: {$ref: "#/components/schemas/SnapshotTime"}
        late_s: {$ref: "#/components/schemas/Lateness"}
        source: {$ref: "#/components/schemas/SourcePosition"}
        snapshot: {type: string}
        since: {type: string}
        since_ts: {$ref: "#/components/schemas/Timestamp"}
        schema: {$ref: "#/components/schemas/Table"}
        where: {$ref: "#/components/schemas/Where"}
        rows: {$ref: "#/components/schemas/Count"}
        bytes: {$ref: "#/components/schemas/Count"}
        parts:
          type: array
          items:
            type: object
            required: [name, rows, bytes, sha256]
            properties: {name: {type: string}, rows: {type: integer}, bytes: {type: integer}, sha256: {type: string}}
        tables_sha256: {type: string, description: As the request gave it.}
        signature: {type: string, description: "Ed25519, in hex, of the other members in the canonical form of RFC 8785, but with numbers as they are written."}
    Snapshot:
      type: object
      additionalProperties: false
      required: [name, tables, snapshot_ts, expires_at]
      properties:
        name: {type: string}
        tables: {type: array, items: {type: string}}
        snapshot_ts: {$ref: "#/components/schemas/Timestamp"}
        snapshot_time: {$ref: "#/components/schemas/SnapshotTime"}
        late_s: {$ref: "#/components/schemas/Lateness"}
        source: {$ref: "#/components/schemas/SourcePosition"}
        expires_at: {type: string, format: date-time}
        schedule: {type: string, description: The schedule that took it.}
        etag: {$ref: "#/components/schemas/ETag"}
    ETag:
      type: string
      description: Tells the object from every other that has its name, for If-Match. Lists always give it, and a creation ignores it.
    LSN: {type: string, pattern: "^[0-9A-Fa-f]{1,8}/[0-9A-Fa-f]{1,8}$", description: "A place in a source's log, as PostgreSQL writes it."}
    SourcePosition:
      type: object
      description: The state of a source that an instant holds. It has the transactions that end at or before `lsn`, which had committed by `time`.
      additionalProperties: false
      required: [name, lsn, time]
      properties:
        name: {type: string}
        lsn: {$ref: "#/components/schemas/LSN"}
        time: {type: string, format: date-time, description: "By the source's clock. It is also the snapshot_time of an export, a manifest or a snapshot."}
    Source:
      type: object
      additionalProperties: false
      required: [name, tables, state, lsn, lag_s, etag]
      properties:
        name: {type: string}
        tables: {type: array, items: {type: string}}
        state: {type: string, enum: [copying, following, stopped], description: It is stopped once its follower has been silent for 10 s.}
        lsn: {$ref: "#/components/schemas/LSN"}
        time: {type: string, format: date-time, description: "With lsn, the last position at which the tables were whole. Until a copy is, lsn is 0/0."}
        lag_s: {type: number, description: "The age of that position, or of the copy that is under way."}
        split: {type: boolean, description: "The tables are not whole now, and may have writes up to reach."}
        reach: {$ref: "#/components/schemas/LSN"}
        pinned: {type: boolean, description: "The follower's pin is live, so exports can be made while the tables are split."}
        due: {type: string, format: date-time, description: "The time of the next scheduled snapshot, which the source cannot pass until that is taken."}
        releasing: {type: boolean}
        release_request: {$ref: "#/components/schemas/Count"}
        released: {type: boolean}
        reason: {type: string, description: "Why it has stopped, if that is known."}
        note: {type: string, description: "What its followers keep for each other. Lists leave it out, and only an admin is given it."}
        etag: {$ref: "#/components/schemas/ETag"}
    Lateness:
      type: number
      description: How long after its time a schedule took the snapshot. It is present only if that is over 5 s.
    SnapshotTime:
      type: string
      format: date-time
      description: The instant by the wall clock, for people. It is missing only if release 0.1 pinned the instant.
    Load:
      type: object
      additionalProperties: false
      required: [id, table, replace, lease_s, nodes]
      properties:
        id: {type: string}
        nodes: {type: integer, description: How many nodes can build its parts. Send about four parts at once for each.}
        restore: {type: string, description: The id of the restore that it is part of.}
        protected: {type: boolean, description: It will not finish if that could discard a write.}
        written: {type: boolean, description: "Its table has been written to, so it finishes only with `discard_writes`."}
        table: {type: string}
        replace: {type: boolean}
        lease_s: {type: number}
    Schedule:
      type: object
      additionalProperties: false
      required: [name, tables, cron, time_zone, lease_s, next_at]
      properties:
        name: {type: string}
        tables: {type: array, items: {type: string}}
        cron: {type: string}
        time_zone: {type: string}
        lease_s: {type: number}
        next_at: {type: string, format: date-time, description: The first time that has no snapshot yet. It is in the past while the schedule is overdue.}
        etag: {$ref: "#/components/schemas/ETag"}
        last_snapshot: {type: string, description: "The latest snapshot that it took, which may have ended."}
    Key:
      type: object
      additionalProperties: false
      required: [name, role]
      properties:
        name: {type: string}
        role: {type: string, enum: [admin, monitor, reader, writer, partner]}
        tables: {type: array, items: {type: string}}
        grants:
          type: array
          description: The tables of which a partner gets only a slice. Each must exist, and may not be in tables too.
          items: {$ref: "#/components/schemas/Grant"}
        max_exports: {type: integer, minimum: 0, description: Active at once; 64 for a partner if left out.}
        max_lease_s: {type: number, minimum: 1, description: "The longest lease_s or idle_s that a partner may ask for; 28800 if left out. Other roles have none."}
        expires_at: {type: string, format: date-time, description: When it stops working and its exports end.}
        expired: {type: boolean, readOnly: true}
        waiting_for: {type: array, readOnly: true, description: "With 202, the ids of the nodes that have yet to hear of a change.", items: {type: integer}}
        key: {type: string, readOnly: true}
        etag: {$ref: "#/components/schemas/ETag"}
    Drops:
      type: array
      description: The last drop of each column's name before a backup. A cluster of version 4 gives none, and ignores them.
      items:
        type: object
        additionalProperties: false
        required: [table, column, id]
        properties: {table: {type: string}, column: {type: string}, id: {type: string}}
    RestoreStart:
      type: object
      description: From cluster version 7, a request to begin a restore without tables is answered with its instant. A later request that gives it discards no write since then.
      additionalProperties: false
      required: [ts, time]
      properties: {ts: {type: string}, time: {type: string}}
    RestoreShard:
      type: object
      description: >-
        One of the clients that share a restore, from cluster version 5. While parts are missing, its request to finish gets 409 `condition_failed`
        if another shard is still to ask, and otherwise 404 `not_found`.
      additionalProperties: false
      required: [name, working]
      properties:
        name: {type: string, description: "I/N, such as 2/8."}
        working: {type: integer, minimum: 1, description: How many of the shards have parts to send.}
    Settings:
      type: object
      additionalProperties: false
      properties:
        drops: {$ref: "#/components/schemas/Drops"}
        signing_key: {type: string, format: byte, description: The seed of the Ed25519 key that signs manifests. Whoever has it can forge one.}
        schedules: {type: array, items: {type: object, description: As the request that creates a schedule.}}
        withheld:
          type: array
          description: The grants that name a table of a missing source, or a column or table from after their source's position. The keys lack those columns if partly is set, and otherwise the whole grant. A restore ignores this.
          items: {type: object, required: [key, grant], properties: {key: {type: string}, grant: {$ref: "#/components/schemas/Grant"}, partly: {type: boolean}}}
        keys:
          type: array
          items:
            type: object
            description: A key as lists give it, with the SHA-256 of its secret, and of those that a rotation has replaced.
            required: [name, role, hash]
            properties:
              hash: {type: string, format: byte}
              old_secrets:
                type: array
                items: {type: object, required: [hash, expires_at], properties: {hash: {type: string, format: byte}, expires_at: {type: string, format: date-time}}}
    Outages:
      type: array
      description: The ranges that cannot serve, by table.
      items:
        type: object
        additionalProperties: false
        required: [ranges, waiting_for, vouch, give_up]
        properties:
          table: {type: string, description: Absent for the meta group.}
          ranges: {type: integer}
          waiting_for: {type: array, items: {type: integer}, description: The ids of their voters that are down.}
          vouch: {type: boolean, description: "They can do without those nodes, given a vouch, and the give-up if that is set too."}
          give_up: {type: boolean, description: "They can do without that node once it is given up, and after the vouch if that is set too."}
          went_back: {type: array, items: {type: integer}, description: "The ids of voters whose disks were rolled back together, so that acknowledged writes may be missing."}
          lost_state: {type: array, items: {type: integer}, description: "The ids of voters that have lost their saved states of these ranges to bad blocks, so that the ranges need a recovery."}
    Runs:
      type: object
      additionalProperties: false
      required: [runs]
      properties:
        runs:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [id, started_at]
            properties:
              id: {type: integer}
              started_at: {type: string, format: date-time}
    GivenUp:
      type: object
      additionalProperties: false
      required: [id, recorded]
      properties:
        id: {type: integer}
        recorded: {type: boolean}
    Status:
      type: object
      additionalProperties: false
      required: [nodes, ranges, under_replicated, unavailable, outages, snapshots, history_bytes, cache_bytes]
      properties:
        ranges: {type: integer}
        cluster_version: {type: integer, description: Of the formats in use.}
        under_replicated: {type: integer, description: "The ranges that lack a sound replica, plus one if the meta group does."}
        meta_under_replicated: {type: boolean}
        unavailable: {type: integer, description: "The ranges that cannot serve, plus one if the meta group cannot."}
        outages: {$ref: "#/components/schemas/Outages"}
        lost_rows: {type: array, items: {type: string}, description: The tables that have rows in a bad block on every replica.}
        lost_outcomes: {type: array, items: {type: string}, description: "The tables that refuse transactions with an id in some keys, since a range of the table that they have replaced is lost."}
        sources: {type: array, items: {$ref: "#/components/schemas/Source"}}
        repair:
          type: object
          description: What has yet to be copied, to replace the replicas of nodes that are dead or being removed.
          additionalProperties: false
          properties:
            replicas: {type: integer}
            bytes: {type: integer, description: "Of their rows, as NDJSON."}
            bytes_per_s: {type: integer, description: Over the last two minutes.}
            left_s: {type: number, description: At that rate. Absent without progress.}
        snapshots: {type: integer, description: Pinned instants.}
        history_bytes: {$ref: "#/components/schemas/Count"}
        cache_bytes: {$ref: "#/components/schemas/Count"}
        nodes:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [id, url, state]
            properties:
              id: {type: integer}
              url: {type: string}
              role: {type: string, enum: [storage, export]}
              zone: {type: string, description: Empty if it was given none.}
              public_url: {type: string, description: What partners are given in place of url}
              state: {type: string, enum: [up, down, draining]}
              replicas: {type: integer}
              leaders: {type: integer}
              oracle: {type: boolean}
              disk_bytes: {$ref: "#/components/schemas/Count"}
              disk_free_bytes: {$ref: "#/components/schemas/Count"}
              waiting: {type: string, description: Why a node that answers counts as down. It is given only while the meta group is down.}
              disk_pressure: {type: integer, minimum: 0, maximum: 5, description: The level in sizing.md; 0 is roomy.}
              started_at: {type: string, format: date-time, description: "When its process started, by its own clock. Absent while it is down."}
              cpu_s: {type: number, description: Used by that process.}
              read_p99_ms: {type: number}
              baseline_p99_ms: {type: number}
              export_bytes_per_s: {$ref: "#/components/schemas/Count"}
              export_disk_bytes: {type: integer, description: "The most that history and the cache may take on the node, as files."}
              export_disk_used_bytes: {type: integer, description: What they take now.}
              ranges_behind: {type: integer, description: The ranges in which it has much to catch up on.}
              observer_lag_ms: {type: number, description: How far an export node's rows may be behind.}
              sync_p99_ms: {type: number, description: Of its last 256 writes to its log.}
              certificate_expires_at: {type: string, format: date-time}
              yielding: {type: string, description: "Why it should lead nothing, if it should not: cordoned or slow."}
              cordon_left_s: {type: number}
              version: {type: integer, description: At which it runs. This and the following are absent while it is down.}
              release_version: {type: integer, description: The last version that its release knows.}
              secret_id: {type: string, description: Names the secret that it uses.}
              accepted_secret_id: {type: string, description: Names any other secret that it accepts.}
