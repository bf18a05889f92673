openapi: 3.1.0
info:
  title: kvgate HTTP API
  version: "1"
  description: |
    A replicated key-value store. A key is a namespace, a partition key and a sort key.

    Path segments are percent-encoded bytes and are never normalized: `%2F`, `%00`, `.` and `..` are key content.
    In JSON, bytes that are not UTF-8 use the field with the suffix `_base64`.

    An unknown or repeated query parameter, JSON field or `Kvgate-` header gets 400. A method that a path does not
    have gets 405 `method_not_allowed` with `Allow`, and an unknown path gets 404 `not_found`.
servers:
  - url: /
security:
  - token: []
  - {}
paths:
  /v1/kv/{namespace}/{partition_key}/{sort_key}:
    parameters:
      - $ref: "#/components/parameters/namespace"
      - $ref: "#/components/parameters/partitionKey"
      - $ref: "#/components/parameters/sortKey"
      - $ref: "#/components/parameters/timeout"
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/priority"
      - $ref: "#/components/parameters/actionId"
      - $ref: "#/components/parameters/action"
      - $ref: "#/components/parameters/actionInProgress"
      - $ref: "#/components/parameters/traceparent"
    get:
      operationId: getValue
      summary: Read a value
      parameters:
        - $ref: "#/components/parameters/ifMatch"
        - $ref: "#/components/parameters/ifNoneMatch"
      responses:
        "200":
          description: The value.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
            Kvgate-Expires-At-Ms: {$ref: "#/components/headers/ExpiresAtMs"}
            Kvgate-Action: {$ref: "#/components/headers/Action"}
          content: {application/octet-stream: {}}
        "304":
          description: The key has a version that `If-None-Match` lists.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
            Kvgate-Expires-At-Ms: {$ref: "#/components/headers/ExpiresAtMs"}
            Kvgate-Action: {$ref: "#/components/headers/Action"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/ContentTooLarge"}
        "429": {$ref: "#/components/responses/TooManyRequests"}
        "503": {$ref: "#/components/responses/ServiceUnavailable"}
        "504": {$ref: "#/components/responses/GatewayTimeout"}
    head:
      operationId: getVersion
      summary: Read a key's version
      parameters:
        - $ref: "#/components/parameters/ifMatch"
        - $ref: "#/components/parameters/ifNoneMatch"
      responses:
        "200":
          description: The key exists.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
            Kvgate-Expires-At-Ms: {$ref: "#/components/headers/ExpiresAtMs"}
            Kvgate-Action: {$ref: "#/components/headers/Action"}
        "304":
          description: The key has a version that `If-None-Match` lists.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
            Kvgate-Expires-At-Ms: {$ref: "#/components/headers/ExpiresAtMs"}
            Kvgate-Action: {$ref: "#/components/headers/Action"}
        default: {description: The status that GET would return.}
    put:
      operationId: putValue
      summary: Store a value
      description: Without `ttl` it removes the key's expiry.
      parameters:
        - $ref: "#/components/parameters/ttl"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/ifMatch"
        - $ref: "#/components/parameters/ifAbsent"
      requestBody:
        description: The value, of at most 4 MiB. The content type is ignored.
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: The value is saved.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
            Kvgate-Expires-At-Ms: {$ref: "#/components/headers/ExpiresAtMs"}
            Kvgate-Action: {$ref: "#/components/headers/Action"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "408": {$ref: "#/components/responses/RequestTimeout"}
        "409": {$ref: "#/components/responses/Conflict"}
        "410": {$ref: "#/components/responses/Gone"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/ContentTooLarge"}
        "422": {$ref: "#/components/responses/UnprocessableContent"}
        "429": {$ref: "#/components/responses/TooManyRequests"}
        "503": {$ref: "#/components/responses/ServiceUnavailable"}
        "504": {$ref: "#/components/responses/GatewayTimeout"}
    post:
      operationId: incrementValue
      summary: Add to an integer
      description: An absent key counts as 0. Without `ttl` it keeps the key's expiry.
      parameters:
        - $ref: "#/components/parameters/increment"
        - $ref: "#/components/parameters/minimum"
        - $ref: "#/components/parameters/initialTtl"
        - $ref: "#/components/parameters/ttl"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/ifMatch"
        - $ref: "#/components/parameters/ifAbsent"
      responses:
        "200":
          description: The new value.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
            Kvgate-Expires-At-Ms: {$ref: "#/components/headers/ExpiresAtMs"}
            Kvgate-Action: {$ref: "#/components/headers/Action"}
          content: {text/plain: {schema: {$ref: "#/components/schemas/Decimal"}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "410": {$ref: "#/components/responses/Gone"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/ContentTooLarge"}
        "422": {$ref: "#/components/responses/UnprocessableContent"}
        "429": {$ref: "#/components/responses/TooManyRequests"}
        "503": {$ref: "#/components/responses/ServiceUnavailable"}
        "504": {$ref: "#/components/responses/GatewayTimeout"}
    patch:
      operationId: setTtl
      summary: Change when a key expires
      description: It keeps the value, and needs `ttl`.
      parameters:
        - $ref: "#/components/parameters/ttl"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/ifMatch"
      responses:
        "200":
          description: The key has the TTL and a new version.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
            Kvgate-Expires-At-Ms: {$ref: "#/components/headers/ExpiresAtMs"}
            Kvgate-Action: {$ref: "#/components/headers/Action"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "410": {$ref: "#/components/responses/Gone"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/ContentTooLarge"}
        "422": {$ref: "#/components/responses/UnprocessableContent"}
        "429": {$ref: "#/components/responses/TooManyRequests"}
        "503": {$ref: "#/components/responses/ServiceUnavailable"}
        "504": {$ref: "#/components/responses/GatewayTimeout"}
    delete:
      operationId: deleteValue
      summary: Delete a key
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/ifMatch"
        - $ref: "#/components/parameters/ifAbsent"
      responses:
        "200":
          description: The key is absent.
          headers: {Kvgate-Action: {$ref: "#/components/headers/Action"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "410": {$ref: "#/components/responses/Gone"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/ContentTooLarge"}
        "422": {$ref: "#/components/responses/UnprocessableContent"}
        "429": {$ref: "#/components/responses/TooManyRequests"}
        "503": {$ref: "#/components/responses/ServiceUnavailable"}
        "504": {$ref: "#/components/responses/GatewayTimeout"}
  /v1/kv/{namespace}/{partition_key}:
    parameters:
      - $ref: "#/components/parameters/namespace"
      - $ref: "#/components/parameters/partitionKey"
      - $ref: "#/components/parameters/timeout"
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/priority"
      - $ref: "#/components/parameters/actionId"
      - $ref: "#/components/parameters/action"
      - $ref: "#/components/parameters/actionInProgress"
      - $ref: "#/components/parameters/traceparent"
    get:
      operationId: scanPartition
      summary: Read a page of a partition
      parameters:
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/end"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/reverse"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: A page, which can be short or empty although more items follow.
          headers: {Kvgate-Action: {$ref: "#/components/headers/Action"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Page"}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/ContentTooLarge"}
        "429": {$ref: "#/components/responses/TooManyRequests"}
        "503": {$ref: "#/components/responses/ServiceUnavailable"}
        "504": {$ref: "#/components/responses/GatewayTimeout"}
    head:
      operationId: checkScan
      summary: Scan without a response body
      parameters:
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/end"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/reverse"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: The scan succeeds.
          headers: {Kvgate-Action: {$ref: "#/components/headers/Action"}}
        default: {description: The status that GET would return.}
    post:
      operationId: appendValue
      summary: Store a value in a new row, whose sort key the shard assigns in commit order
      description: The sort key is `prefix`, `~` and 20 digits. The status is 412 if another row of the prefix would follow it.
      parameters:
        - name: prefix
          in: query
          required: true
          description: The start of the sort key, of at most 1,003 bytes. It may be empty.
          schema: {type: string}
        - $ref: "#/components/parameters/ttl"
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        description: The value, of at most 4 MiB. The content type is ignored.
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: The value is saved.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
            Kvgate-Expires-At-Ms: {$ref: "#/components/headers/ExpiresAtMs"}
            Kvgate-Action: {$ref: "#/components/headers/Action"}
          content: {application/json: {schema: {$ref: "#/components/schemas/AppendedRow"}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "408": {$ref: "#/components/responses/RequestTimeout"}
        "409": {$ref: "#/components/responses/Conflict"}
        "410": {$ref: "#/components/responses/Gone"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/ContentTooLarge"}
        "422": {$ref: "#/components/responses/UnprocessableContent"}
        "429": {$ref: "#/components/responses/TooManyRequests"}
        "503": {$ref: "#/components/responses/ServiceUnavailable"}
        "504": {$ref: "#/components/responses/GatewayTimeout"}
    delete:
      operationId: deleteRange
      summary: Delete a partition or a prefix atomically
      description: It needs either `all=true` or a `prefix` that is not empty.
      parameters:
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/all"
        - $ref: "#/components/parameters/purge"
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200":
          description: The range is empty.
          headers: {Kvgate-Action: {$ref: "#/components/headers/Action"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "410": {$ref: "#/components/responses/Gone"}
        "413": {$ref: "#/components/responses/ContentTooLarge"}
        "422": {$ref: "#/components/responses/UnprocessableContent"}
        "429": {$ref: "#/components/responses/TooManyRequests"}
        "503": {$ref: "#/components/responses/ServiceUnavailable"}
        "504": {$ref: "#/components/responses/GatewayTimeout"}
  /v1/kv/{namespace}:
    parameters:
      - $ref: "#/components/parameters/namespace"
      - $ref: "#/components/parameters/timeout"
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/priority"
      - $ref: "#/components/parameters/actionId"
      - $ref: "#/components/parameters/action"
      - $ref: "#/components/parameters/actionInProgress"
      - $ref: "#/components/parameters/traceparent"
      - $ref: "#/components/parameters/partitionPrefix"
      - $ref: "#/components/parameters/partitionLimit"
      - $ref: "#/components/parameters/cursor"
      - $ref: "#/components/parameters/worker"
    get:
      operationId: listPartitions
      summary: Read a page of the partitions that have a live key
      responses:
        "200":
          description: A page in no useful order, which can be short or empty although more partitions follow.
          headers: {Kvgate-Action: {$ref: "#/components/headers/Action"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/PartitionPage"}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/ContentTooLarge"}
        "429": {$ref: "#/components/responses/TooManyRequests"}
        "503": {$ref: "#/components/responses/ServiceUnavailable"}
        "504": {$ref: "#/components/responses/GatewayTimeout"}
    head:
      operationId: checkPartitions
      summary: List partitions without a response body
      responses:
        "200":
          description: The listing succeeds.
          headers: {Kvgate-Action: {$ref: "#/components/headers/Action"}}
        default: {description: The status that GET would return.}
  /v1/batch:
    parameters:
      - $ref: "#/components/parameters/timeout"
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/priority"
      - $ref: "#/components/parameters/actionId"
      - $ref: "#/components/parameters/action"
      - $ref: "#/components/parameters/actionInProgress"
      - $ref: "#/components/parameters/traceparent"
    post:
      operationId: executeBatch
      summary: Execute up to 10,000 operations
      description: Operations succeed or fail one by one. After a status other than 200, none was applied.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Batch"}}}
      responses:
        "200":
          description: One result per operation, in request order.
          headers: {Kvgate-Action: {$ref: "#/components/headers/Action"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/BatchResults"}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "408": {$ref: "#/components/responses/RequestTimeout"}
        "413": {$ref: "#/components/responses/ContentTooLarge"}
        "429": {$ref: "#/components/responses/TooManyRequests"}
        "503": {$ref: "#/components/responses/ServiceUnavailable"}
  /v1/requests/{namespace}/{request_id}:
    parameters:
      - $ref: "#/components/parameters/namespace"
      - $ref: "#/components/parameters/requestId"
      - $ref: "#/components/parameters/timeout"
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/priority"
      - $ref: "#/components/parameters/actionId"
      - $ref: "#/components/parameters/action"
      - $ref: "#/components/parameters/actionInProgress"
      - $ref: "#/components/parameters/traceparent"
    get:
      operationId: lookUpRequest
      summary: Read the outcome of a write
      parameters:
        - $ref: "#/components/parameters/lookupPartitionKey"
      responses:
        "200":
          description: The outcome so far.
          headers: {Kvgate-Action: {$ref: "#/components/headers/Action"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Outcome"}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Gone"}
        "413": {$ref: "#/components/responses/ContentTooLarge"}
        "429": {$ref: "#/components/responses/TooManyRequests"}
        "503": {$ref: "#/components/responses/ServiceUnavailable"}
        "504": {$ref: "#/components/responses/GatewayTimeout"}
    head:
      operationId: checkLookup
      summary: Look up without a response body
      parameters:
        - $ref: "#/components/parameters/lookupPartitionKey"
      responses:
        "200":
          description: The lookup succeeds.
          headers: {Kvgate-Action: {$ref: "#/components/headers/Action"}}
        default: {description: The status that GET would return.}
  /v1/requests/{namespace}/{request_id}/resolve:
    parameters:
      - $ref: "#/components/parameters/namespace"
      - $ref: "#/components/parameters/requestId"
      - $ref: "#/components/parameters/timeout"
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/priority"
      - $ref: "#/components/parameters/actionId"
      - $ref: "#/components/parameters/action"
      - $ref: "#/components/parameters/actionInProgress"
      - $ref: "#/components/parameters/traceparent"
    post:
      operationId: resolveRequest
      summary: Make the outcome of a write final
      parameters:
        - $ref: "#/components/parameters/resolvePartitionKey"
      responses:
        "200":
          description: The final outcome. After `not_applied` the write can never apply.
          headers: {Kvgate-Action: {$ref: "#/components/headers/Action"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Outcome"}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Gone"}
        "413": {$ref: "#/components/responses/ContentTooLarge"}
        "429": {$ref: "#/components/responses/TooManyRequests"}
        "503": {$ref: "#/components/responses/ServiceUnavailable"}
        "504": {$ref: "#/components/responses/GatewayTimeout"}
  /v1/changes/{namespace}:
    parameters:
      - $ref: "#/components/parameters/namespace"
      - $ref: "#/components/parameters/timeout"
      - $ref: "#/components/parameters/tenant"
      - $ref: "#/components/parameters/traceparent"
      - $ref: "#/components/parameters/changeCursor"
      - $ref: "#/components/parameters/changePartitionKey"
      - $ref: "#/components/parameters/wait"
      - $ref: "#/components/parameters/worker"
    get:
      operationId: readChanges
      summary: Read the changes after a cursor, or get the current cursor
      responses:
        "200":
          description: The next changes. The page may be empty although more follow.
          content: {application/json: {schema: {$ref: "#/components/schemas/ChangePage"}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/FeedDisabled"}
        "410": {$ref: "#/components/responses/CursorGone"}
        "413": {$ref: "#/components/responses/ContentTooLarge"}
        "429": {$ref: "#/components/responses/TooManyRequests"}
        "503": {$ref: "#/components/responses/ServiceUnavailable"}
        "504": {$ref: "#/components/responses/GatewayTimeout"}
    head:
      operationId: checkChanges
      summary: Check that a cursor can continue
      responses:
        "200":
          description: It can.
        default: {description: The status that GET would return.}
  /v1/openapi.yaml:
    parameters:
      - $ref: "#/components/parameters/timeout"
    get:
      operationId: getDescription
      summary: Read this description
      responses:
        "200":
          description: This document.
          content: {application/yaml: {}}
        default: {$ref: "#/components/responses/Problem"}
    head:
      operationId: checkDescription
      summary: Check that this description is served
      responses:
        "200":
          description: It is served.
        default: {description: The status that GET would return.}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: A tenant token. A cluster without credentials needs none.}
  parameters:
    namespace:
      name: namespace
      in: path
      required: true
      description: At most 128 bytes.
      schema: {type: string, minLength: 1}
    partitionKey:
      name: partition_key
      in: path
      required: true
      description: At most 1 KiB.
      schema: {type: string, minLength: 1}
    sortKey:
      name: sort_key
      in: path
      required: true
      description: At most 1 KiB. It may be empty, so that the path ends with a slash.
      schema: {type: string}
    requestId:
      name: request_id
      in: path
      required: true
      description: At most 128 bytes.
      schema: {type: string, minLength: 1}
    timeout:
      name: timeout
      in: query
      description: The default is 5s and the maximum 60s.
      schema: {$ref: "#/components/schemas/Duration"}
    ttl:
      name: ttl
      in: query
      description: The time until the key expires, at most 100 years.
      schema: {$ref: "#/components/schemas/Duration"}
    initialTtl:
      name: initial_ttl
      in: query
      description: The TTL of a key that this increment creates. It excludes `ttl`.
      schema: {$ref: "#/components/schemas/Duration"}
    increment:
      name: increment
      in: query
      required: true
      description: The amount to add.
      schema: {type: integer, format: int64}
    minimum:
      name: minimum
      in: query
      description: If the new value would be below it, nothing changes and the status is 412.
      schema: {type: integer, format: int64}
    partitionPrefix:
      name: prefix
      in: query
      description: Only partition keys that start with it.
      schema: {type: string}
    partitionLimit:
      name: limit
      in: query
      description: The most partitions in the page. More than 10,000 counts as 10,000.
      schema: {type: integer, minimum: 1, default: 1000}
    prefix:
      name: prefix
      in: query
      description: Only sort keys that start with it.
      schema: {type: string}
    start:
      name: start
      in: query
      description: Only sort keys at or above it, also in a reverse scan.
      schema: {type: string}
    end:
      name: end
      in: query
      description: Only sort keys below it, unless it is empty.
      schema: {type: string}
    limit:
      name: limit
      in: query
      description: The most items in the page. More than 10,000 counts as 10,000.
      schema: {type: integer, minimum: 1, default: 100}
    reverse:
      name: reverse
      in: query
      description: Descending order of sort key.
      schema: {type: boolean}
    cursor:
      name: cursor
      in: query
      description: The `next_cursor` of the previous page of the same scan.
      schema: {type: string}
    all:
      name: all
      in: query
      description: The whole partition.
      schema: {type: boolean}
    purge:
      name: purge
      in: query
      description: With `all`, also removes the values from the recorded results of the partition's writes.
      schema: {type: boolean}
    lookupPartitionKey:
      name: partition_key
      in: query
      description: Without it every shard is asked, unless kvgate generated the ID.
      schema: {type: string}
    resolvePartitionKey:
      name: partition_key
      in: query
      required: true
      description: The partition key of the write.
      schema: {type: string, minLength: 1}
    idempotencyKey:
      name: Idempotency-Key
      in: header
      description: The request ID, preferably a UUIDv7 or a ULID. The write applies at most once, and a retry returns the original response.
      schema: {type: string, minLength: 1, maxLength: 128}
    ifMatch:
      name: If-Match
      in: header
      description: The key must have this version, or with `*` must exist.
      schema: {type: string, pattern: '^(\*|"[1-9][0-9]*")$'}
    ifAbsent:
      name: If-None-Match
      in: header
      description: The key must not exist.
      schema: {type: string, enum: ["*"]}
    ifNoneMatch:
      name: If-None-Match
      in: header
      description: The entity tags that get 304.
      schema: {type: string, minLength: 1}
    tenant:
      name: Kvgate-Tenant
      in: header
      description: The calling service, for fair sharing under overload. A token's tenant replaces it.
      schema: {type: string, minLength: 1, maxLength: 128}
    priority:
      name: Kvgate-Priority
      in: header
      description: Lower priorities are refused first. It is clamped to the range from -4 to 3.
      schema: {type: integer, format: int32}
    actionId:
      name: Kvgate-Action-Id
      in: header
      description: The same for all requests of one user action, so that overload refuses whole actions.
      schema: {type: string, minLength: 1}
    action:
      name: Kvgate-Action
      in: header
      description: The Kvgate-Action of an earlier response of this action. It replaces Kvgate-Action-Id, Kvgate-Action-In-Progress and Kvgate-Priority.
      schema: {type: string, minLength: 1}
    actionInProgress:
      name: Kvgate-Action-In-Progress
      in: header
      description: An earlier request of this action was served. Prefer Kvgate-Action.
      schema: {type: boolean}
    changeCursor:
      name: cursor
      in: query
      description: A `next_cursor`, or the content of a cursor file. Without it, the response has no changes and the current position.
      schema: {type: string}
    changePartitionKey:
      name: partition_key
      in: query
      description: Selects one partition. It must be that of the cursor, if the cursor has one.
      schema: {type: string}
    wait:
      name: wait
      in: query
      description: How long to wait for a change. The server waits 10 s at most.
      schema: {$ref: "#/components/schemas/Duration"}
    worker:
      name: worker
      in: query
      description: Selects one share of the partitions, such as 3/16.
      schema: {type: string, pattern: "^[0-9]+/[0-9]+$"}
    traceparent:
      name: traceparent
      in: header
      description: A W3C trace context. An invalid one is ignored.
      schema: {type: string}
  headers:
    Action:
      description: Set when the request has a Kvgate-Action-Id and its action was admitted. Send it with the action's later requests.
      schema: {type: string, minLength: 1}
    ETag:
      required: true
      description: The key's version, in quotes.
      schema: {type: string, pattern: '^"[1-9][0-9]*"$'}
    ExpiresAtMs:
      description: Set when the key has a TTL.
      schema: {$ref: "#/components/schemas/ExpiryTime"}
    RetryAfter:
      required: true
      description: When to try again, in seconds.
      schema: {type: integer, minimum: 1}
    RetryAfterMs:
      required: true
      description: When to try again, in milliseconds.
      schema: {type: integer, minimum: 1}
  responses:
    Problem:
      description: An error.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    BadRequest:
      description: The request is invalid. It was not applied.
      content:
        application/problem+json:
          schema:
            allOf: [{$ref: "#/components/schemas/Problem"}]
            properties: {code: {type: string, enum: [invalid_argument]}}
    Unauthorized:
      description: The token is missing, unknown, expired or revoked.
      content:
        application/problem+json:
          schema:
            allOf: [{$ref: "#/components/schemas/Problem"}]
            properties: {code: {type: string, enum: [unauthenticated]}}
    Forbidden:
      description: The token does not cover the namespace.
      content:
        application/problem+json:
          schema:
            allOf: [{$ref: "#/components/schemas/Problem"}]
            properties: {code: {type: string, enum: [permission_denied]}}
    NotFound:
      description: The key or the namespace does not exist.
      headers: {Kvgate-Action: {$ref: "#/components/headers/Action"}}
      content:
        application/problem+json:
          schema:
            allOf: [{$ref: "#/components/schemas/Problem"}]
            properties: {code: {type: string, enum: [not_found, namespace_not_found]}}
    RequestTimeout:
      description: The body did not arrive in time. The request was not applied.
      content:
        application/problem+json:
          schema:
            allOf: [{$ref: "#/components/schemas/Problem"}]
            properties: {code: {type: string, enum: [request_timeout]}}
    Conflict:
      description: The request ID is resolved as not applied, the increment is not possible, or the namespace is a standby.
      content:
        application/problem+json:
          schema:
            allOf: [{$ref: "#/components/schemas/Problem"}]
            properties: {code: {type: string, enum: [request_fenced, not_an_integer, integer_overflow, read_only]}}
    Gone:
      description: >-
        This attempt was not applied. With `request_id_expired` the ID is too old, and an earlier attempt may have been applied.
        With `result_expired` an earlier attempt was applied, and its result is no longer kept.
      content:
        application/problem+json:
          schema:
            allOf: [{$ref: "#/components/schemas/Problem"}]
            properties: {code: {type: string, enum: [request_id_expired, result_expired]}}
    FeedDisabled:
      description: The namespace has no change feed.
      content:
        application/problem+json:
          schema:
            allOf: [{$ref: "#/components/schemas/Problem"}]
            properties: {code: {type: string, enum: [feed_disabled]}}
    CursorGone:
      description: The cursor cannot continue without a gap. Start again from an export or a scan.
      content:
        application/problem+json:
          schema:
            allOf: [{$ref: "#/components/schemas/Problem"}]
            properties: {code: {type: string, enum: [cursor_expired, cursor_invalid]}}
    PreconditionFailed:
      description: The condition does not hold. The request was not applied.
      headers: {Kvgate-Action: {$ref: "#/components/headers/Action"}}
      content:
        application/problem+json:
          schema:
            allOf: [{$ref: "#/components/schemas/Problem"}]
            properties: {code: {type: string, enum: [condition_failed]}}
    ContentTooLarge:
      description: A key, the value, the batch or the headers exceed their limit.
      content:
        application/problem+json:
          schema:
            allOf: [{$ref: "#/components/schemas/Problem"}]
            properties: {code: {type: string, enum: [too_large]}}
    UnprocessableContent:
      description: The request ID was used for a different operation in this partition.
      content:
        application/problem+json:
          schema:
            allOf: [{$ref: "#/components/schemas/Problem"}]
            properties: {code: {type: string, enum: [request_id_conflict]}}
    TooManyRequests:
      description: The request was refused and will never apply.
      headers:
        Retry-After: {$ref: "#/components/headers/RetryAfter"}
        Retry-After-Ms: {$ref: "#/components/headers/RetryAfterMs"}
      content:
        application/problem+json:
          schema:
            allOf: [{$ref: "#/components/schemas/Problem"}]
            properties: {code: {type: string, enum: [overloaded]}}
    ServiceUnavailable:
      description: The request was refused and will never apply.
      headers:
        Retry-After: {$ref: "#/components/headers/RetryAfter"}
        Retry-After-Ms: {$ref: "#/components/headers/RetryAfterMs"}
      content:
        application/problem+json:
          schema:
            allOf: [{$ref: "#/components/schemas/Problem"}]
            properties: {code: {type: string, enum: [unavailable]}}
    GatewayTimeout:
      description: A read timed out, or a write may have applied; repeat it or look it up with `request_id`.
      content:
        application/problem+json:
          schema:
            allOf: [{$ref: "#/components/schemas/Problem"}]
            properties: {code: {type: string, enum: [deadline_exceeded, outcome_unknown]}}
  schemas:
    Bytes: {type: string, contentEncoding: base64, pattern: "^[A-Za-z0-9+/]*={0,2}$"}
    Decimal: {type: string, pattern: "^-?[0-9]+$"}
    Integer:
      description: A 64-bit integer. Use a string where the JSON library rounds large numbers.
      oneOf: [{type: integer, format: int64}, {$ref: "#/components/schemas/Decimal"}]
    Version:
      description: It only increases for a key, also across delete and re-create.
      type: string
      pattern: "^[1-9][0-9]*$"
    ExpiryTime:
      description: When the key expires, in Unix milliseconds by the cluster's clock. It is absent for a key without a TTL.
      type: integer
      minimum: 1
    Duration:
      description: A positive number with a unit, such as 500ms, 30s or 1h30m.
      type: string
      pattern: "^([0-9.]+(ns|us|µs|ms|s|m|h))+$"
    Problem:
      description: An error in the format of RFC 9457.
      type: object
      required: [title, status, code, detail]
      additionalProperties: false
      properties:
        title: {type: string}
        status: {type: integer}
        code:
          type: string
          enum:
            - invalid_argument
            - unauthenticated
            - permission_denied
            - not_found
            - namespace_not_found
            - method_not_allowed
            - request_timeout
            - request_fenced
            - not_an_integer
            - integer_overflow
            - request_id_expired
            - result_expired
            - cursor_expired
            - cursor_invalid
            - feed_disabled
            - read_only
            - condition_failed
            - too_large
            - request_id_conflict
            - overloaded
            - unavailable
            - deadline_exceeded
            - outcome_unknown
        detail: {type: string}
        failed_index: {type: integer, minimum: 0, description: The index of the operation that made an `atomic` fail.}
        retry_after_ms: {type: integer, minimum: 1}
        request_id: {type: string, description: "With `outcome_unknown`, the ID of the write."}
        request_id_base64: {$ref: "#/components/schemas/Bytes"}
    Item:
      description: It has either `sort_key` or `sort_key_base64`.
      type: object
      required: [value, version]
      additionalProperties: false
      properties:
        sort_key: {type: string}
        sort_key_base64: {$ref: "#/components/schemas/Bytes"}
        value: {$ref: "#/components/schemas/Bytes"}
        version: {$ref: "#/components/schemas/Version"}
        expires_at_ms: {$ref: "#/components/schemas/ExpiryTime"}
    ChangePage:
      type: object
      required: [changes, next_cursor, caught_up]
      additionalProperties: false
      properties:
        changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
        next_cursor: {type: string, minLength: 1}
        caught_up: {type: boolean, description: The pages so far have every write that was acknowledged before the request.}
        resolved_time_ms: {type: integer, description: "With `caught_up`, they have every write that was acknowledged before this time."}
    Change:
      description: The effect of one write. It has either `partition_key` or `partition_key_base64`.
      type: object
      required: [version, commit_time_ms, mutations]
      additionalProperties: false
      properties:
        partition_key: {type: string}
        partition_key_base64: {$ref: "#/components/schemas/Bytes"}
        version: {$ref: "#/components/schemas/Version"}
        commit_time_ms: {type: integer}
        continued: {type: boolean, description: "The write exceeds 4 MiB, and the partition's next change has more of it."}
        mutations: {type: array, items: {$ref: "#/components/schemas/Mutation"}}
    Mutation:
      description: It has either `sort_key` or `sort_key_base64`.
      type: object
      required: [op]
      additionalProperties: false
      properties:
        op: {type: string, enum: [put, delete, delete_prefix, expire_hash, list_changed]}
        sort_key: {type: string}
        sort_key_base64: {$ref: "#/components/schemas/Bytes"}
        value: {$ref: "#/components/schemas/Bytes"}
        version: {$ref: "#/components/schemas/Version"}
        expires_at_ms: {$ref: "#/components/schemas/ExpiryTime"}
        purge: {type: boolean}
    AppendedRow:
      description: It has either `sort_key` or `sort_key_base64`.
      type: object
      required: [version]
      additionalProperties: false
      properties:
        sort_key: {type: string}
        sort_key_base64: {$ref: "#/components/schemas/Bytes"}
        version: {$ref: "#/components/schemas/Version"}
        expires_at_ms: {$ref: "#/components/schemas/ExpiryTime"}
    Page:
      type: object
      required: [items]
      additionalProperties: false
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Item"}}
        next_cursor: {type: string, description: Absent on the last page.}
    PartitionPage:
      type: object
      required: [partitions]
      additionalProperties: false
      properties:
        partitions:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              partition_key: {type: string}
              partition_key_base64: {$ref: "#/components/schemas/Bytes"}
        next_cursor: {type: string, description: Absent on the last page.}
    Batch:
      type: object
      required: [namespace, operations]
      additionalProperties: false
      properties:
        namespace: {type: string, minLength: 1}
        operations: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Operation"}}
    Operation:
      description: |
        Every operation needs `partition_key`, except inside `atomic`, which takes puts, appends, deletes, increments, TTL changes,
        checks and range deletes without `partition_key` or `request_id`. A field and its `_base64` form exclude each other.

        | `op` | Required | Optional |
        | --- | --- | --- |
        | `get` | `sort_key` | |
        | `put` | `sort_key`, `value` | `ttl`, `if_version`, `if_absent`, `if_present`, `request_id` |
        | `append` | `prefix`, `value` | `ttl`, `request_id` |
        | `delete` | `sort_key` | `if_version`, `if_absent`, `if_present`, `request_id` |
        | `increment` | `sort_key`, `delta` | `minimum`, `ttl` or `initial_ttl`, `if_version`, `if_absent`, `if_present`, `request_id` |
        | `set_ttl` | `sort_key`, `ttl` | `if_version`, `request_id` |
        | `scan` | | `prefix`, `start`, `end`, `limit`, `reverse`, `cursor` |
        | `delete_range` | `prefix` or `all` | `request_id` |
        | `check`, only inside `atomic` | `sort_key`, and `if_version`, `if_absent` or `if_present` | |
        | `atomic` | `operations` | `request_id` |
      type: object
      required: [op]
      additionalProperties: false
      properties:
        op: {type: string, enum: [get, put, append, delete, increment, set_ttl, scan, delete_range, check, atomic]}
        partition_key: {type: string, minLength: 1}
        partition_key_base64: {$ref: "#/components/schemas/Bytes"}
        sort_key: {type: string}
        sort_key_base64: {$ref: "#/components/schemas/Bytes"}
        prefix: {type: string}
        prefix_base64: {$ref: "#/components/schemas/Bytes"}
        request_id: {type: string, minLength: 1}
        request_id_base64: {$ref: "#/components/schemas/Bytes"}
        value: {$ref: "#/components/schemas/Bytes"}
        ttl: {$ref: "#/components/schemas/Duration"}
        initial_ttl: {$ref: "#/components/schemas/Duration"}
        start: {type: string}
        start_base64: {$ref: "#/components/schemas/Bytes"}
        end: {type: string}
        end_base64: {$ref: "#/components/schemas/Bytes"}
        if_version: {$ref: "#/components/schemas/Integer"}
        if_absent: {type: boolean}
        if_present: {type: boolean}
        delta: {$ref: "#/components/schemas/Integer"}
        minimum: {$ref: "#/components/schemas/Integer"}
        limit: {$ref: "#/components/schemas/Integer"}
        reverse: {type: boolean}
        cursor: {type: string}
        all: {type: boolean}
        purge: {type: boolean}
        operations: {type: array, minItems: 1, items: {$ref: "#/components/schemas/Operation"}}
    BatchResults:
      type: object
      required: [results]
      additionalProperties: false
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/Result"}}
    Result:
      type: object
      required: [status]
      additionalProperties: false
      properties:
        status: {type: integer, description: The HTTP status of the operation.}
        sort_key: {type: string, description: The sort key that an `append` has assigned.}
        sort_key_base64: {$ref: "#/components/schemas/Bytes"}
        value: {$ref: "#/components/schemas/Bytes"}
        version: {$ref: "#/components/schemas/Version"}
        expires_at_ms: {$ref: "#/components/schemas/ExpiryTime"}
        items: {type: array, items: {$ref: "#/components/schemas/Item"}}
        next_cursor: {type: string}
        results: {type: array, items: {$ref: "#/components/schemas/Result"}}
        error: {$ref: "#/components/schemas/Problem"}
    Outcome:
      type: object
      required: [outcome, final]
      additionalProperties: false
      properties:
        outcome: {type: string, enum: [applied, not_applied]}
        final: {type: boolean, description: "If false, a delayed attempt may still apply."}
        op: {type: string, enum: [put, append, delete, increment, set_ttl, delete_range, atomic]}
        result: {$ref: "#/components/schemas/Result"}
