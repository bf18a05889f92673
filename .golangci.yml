version: "2"
run:
  allow-parallel-runners: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - forbidigo
    - gocritic
    - intrange
    - misspell
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
  settings:
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^pebble\.DB\.EstimateDiskUsage
          msg: it has a data race, so call Engine.EstimateDiskUsage
    depguard:
      rules:
        leaves:
          files: ["**/internal/wire/**", "**/internal/connlimit/**", "**/internal/fdlimit/**", "**/internal/balancer/**", "**/internal/admission/**", "**/internal/raftlog/**", "**/internal/schedulerdelay/**", "**/internal/monotonic/**", "!$test"]
          list-mode: lax
          allow: [github.com/kiwave/kvgate/internal/monotonic, github.com/kiwave/kvgate/internal/admission/fairqueue]
          deny:
            - pkg: github.com/kiwave/kvgate
              desc: this package imports no other kvgate package than monotonic and fairqueue
        wire-only:
          files: ["**/internal/transport/**", "**/internal/batchorder/**", "**/internal/topology/**", "**/internal/cachelog/**", "**/internal/httpapi/**", "**/internal/redis/resp/**", "**/internal/redis/rediscmd/**", "**/internal/redis/resp3/**", "**/internal/redis/scriptrun/**", "**/internal/health/**", "**/internal/quota/**", "!$test"]
          list-mode: lax
          allow: [github.com/kiwave/kvgate/internal/wire, github.com/kiwave/kvgate/internal/admission, github.com/kiwave/kvgate/internal/connlimit, github.com/kiwave/kvgate/internal/fdlimit, github.com/kiwave/kvgate/internal/redis/rediscmd, github.com/kiwave/kvgate/internal/redis/resend, github.com/kiwave/kvgate/internal/redis/redisscript, github.com/kiwave/kvgate/internal/redis/resp3, github.com/kiwave/kvgate/internal/redis/scriptrun, github.com/kiwave/kvgate/internal/quota, github.com/kiwave/kvgate/internal/jitter, github.com/kiwave/kvgate/internal/monotonic, github.com/kiwave/kvgate/internal/transport/eventloop, github.com/kiwave/kvgate/internal/transport/tlsrecord]
          deny:
            - pkg: github.com/kiwave/kvgate
              desc: this package imports only wire, admission, connlimit, fdlimit, rediscmd, redisscript, resp3, scriptrun, quota, jitter, monotonic, eventloop and tlsrecord
        kv:
          files: ["**/internal/kv/*.go", "!$test"]
          list-mode: lax
          allow: [github.com/kiwave/kvgate/internal/background, github.com/kiwave/kvgate/internal/kv, github.com/kiwave/kvgate/internal/redis/rediscmd, github.com/kiwave/kvgate/internal/wire]
          deny:
            - pkg: github.com/kiwave/kvgate
              desc: the state machine imports only its subpackages, background, rediscmd and wire
        below-kv:
          files: ["**/internal/kv/*/**", "!$test"]
          list-mode: lax
          allow: [github.com/kiwave/kvgate/internal/background, github.com/kiwave/kvgate/internal/fdlimit, github.com/kiwave/kvgate/internal/kv/layout]
          deny:
            - pkg: github.com/kiwave/kvgate
              desc: the cache and the engine know neither each other nor the protocol
        client:
          files: ["**/client/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - go.opentelemetry.io/otel/trace
            - github.com/kiwave/kvgate/internal/admission
            - github.com/kiwave/kvgate/internal/balancer
            - github.com/kiwave/kvgate/internal/batchorder
            - github.com/kiwave/kvgate/internal/contexttime
            - github.com/kiwave/kvgate/internal/jitter
            - github.com/kiwave/kvgate/internal/monotonic
            - github.com/kiwave/kvgate/internal/schedulerdelay
            - github.com/kiwave/kvgate/internal/seeds
            - github.com/kiwave/kvgate/internal/transport
            - github.com/kiwave/kvgate/internal/wire
        gateway-and-controller:
          files: ["**/internal/gateway/**", "**/internal/controller/**", "**/internal/adminclient/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/kiwave/kvgate/internal/adminclient
            - github.com/kiwave/kvgate/internal/placement
            - github.com/kiwave/kvgate/internal/admission
            - github.com/kiwave/kvgate/internal/balancer
            - github.com/kiwave/kvgate/internal/batchorder
            - github.com/kiwave/kvgate/internal/contexttime
            - github.com/kiwave/kvgate/internal/jitter
            - github.com/kiwave/kvgate/internal/cachelog
            - github.com/kiwave/kvgate/internal/gateway/
            - github.com/kiwave/kvgate/internal/redis/rediscmd
            - github.com/kiwave/kvgate/internal/quota
            - github.com/kiwave/kvgate/internal/health
            - github.com/kiwave/kvgate/internal/schedulerdelay
            - github.com/kiwave/kvgate/internal/seeds
            - github.com/kiwave/kvgate/internal/telemetry
            - github.com/kiwave/kvgate/internal/topology
            - github.com/kiwave/kvgate/internal/tracing
            - github.com/kiwave/kvgate/internal/transport
            - github.com/kiwave/kvgate/internal/wire
          deny:
            - pkg: github.com/kiwave/kvgate
              desc: gateways and the controller reach storage only through the transport
        placement:
          files: ["**/internal/placement/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/kiwave/kvgate/internal/health
            - github.com/kiwave/kvgate/internal/topology
            - github.com/kiwave/kvgate/internal/wire
          deny:
            - pkg: github.com/kiwave/kvgate
              desc: the planner performs no I/O
        backup:
          files: ["**/internal/backup/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/kiwave/kvgate/internal/atomicfile
            - github.com/kiwave/kvgate/internal/backup
            - github.com/kiwave/kvgate/internal/adminclient
            - github.com/kiwave/kvgate/internal/contexttime
            - github.com/kiwave/kvgate/internal/redis/rediscmd
            - github.com/kiwave/kvgate/internal/topology
            - github.com/kiwave/kvgate/internal/transport
            - github.com/kiwave/kvgate/internal/wire
          deny:
            - pkg: github.com/kiwave/kvgate
              desc: the backup format does not depend on the storage format
        storage:
          files: ["**/internal/storage/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/kiwave/kvgate/internal/admission
            - github.com/kiwave/kvgate/internal/background
            - github.com/kiwave/kvgate/internal/batchorder
            - github.com/kiwave/kvgate/internal/health
            - github.com/kiwave/kvgate/internal/kv
            - github.com/kiwave/kvgate/internal/usage
            - github.com/kiwave/kvgate/internal/quota
            - github.com/kiwave/kvgate/internal/raftlog
            - github.com/kiwave/kvgate/internal/redis/scriptrun
            - github.com/kiwave/kvgate/internal/seeds
            - github.com/kiwave/kvgate/internal/storage/
            - github.com/kiwave/kvgate/internal/topology
            - github.com/kiwave/kvgate/internal/tracing
            - github.com/kiwave/kvgate/internal/transport
            - github.com/kiwave/kvgate/internal/wire
            - github.com/kiwave/kvgate/internal/ackstate
          deny:
            - pkg: github.com/kiwave/kvgate
              desc: storage does not depend on the layers above it
        replica:
          files: ["**/internal/storage/replica/**", "**/internal/storage/snapshot/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/kiwave/kvgate/internal/background
            - github.com/kiwave/kvgate/internal/health
            - github.com/kiwave/kvgate/internal/kv
            - github.com/kiwave/kvgate/internal/raftlog
            - github.com/kiwave/kvgate/internal/storage/lifecycle
            - github.com/kiwave/kvgate/internal/storage/peer
            - github.com/kiwave/kvgate/internal/storage/replica/election
            - github.com/kiwave/kvgate/internal/storage/snapshot
            - github.com/kiwave/kvgate/internal/transport
            - github.com/kiwave/kvgate/internal/wire
            - github.com/kiwave/kvgate/internal/ackstate
          deny:
            - pkg: github.com/kiwave/kvgate
              desc: replication knows nothing of requests, their admission or their limits
        peer:
          files: ["**/internal/storage/peer/**", "**/internal/storage/lifecycle/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/kiwave/kvgate/internal/health
            - github.com/kiwave/kvgate/internal/storage/lifecycle
            - github.com/kiwave/kvgate/internal/transport
            - github.com/kiwave/kvgate/internal/wire
          deny:
            - pkg: github.com/kiwave/kvgate
              desc: peers know nothing of replicas or stored data
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt, goimports]
