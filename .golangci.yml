version: "2"

run:
  tests: true
  allow-parallel-runners: true

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - nolintlint
    - unconvert
    - usestdlibvars
  settings:
    depguard:
      rules:
        product:
          list-mode: lax
          files: ["!$test", "!**/internal/loadtest/**", "!**/internal/egress/egresstest/**", "!**/internal/store/storesim/**", "!**/consensustest/**", "!**/registrytest/**", "!**/cmd/liverelay-load/**", "!**/scripts/**", "!**/experiments/**"]
          deny:
            - { pkg: github.com/liverelay/liverelay/internal/loadtest, desc: not part of the product }
            - { pkg: github.com/liverelay/liverelay/experiments, desc: not part of the product }
            - { pkg: github.com/liverelay/liverelay/internal/access/auth/authtest, desc: only for tests }
            - { pkg: github.com/liverelay/liverelay/internal/cluster/replicated/replicatedtest, desc: only for tests }
            - { pkg: github.com/liverelay/liverelay/internal/cluster/rpc/rpctest, desc: only for tests }
            - { pkg: github.com/liverelay/liverelay/internal/egress/egresstest, desc: only for tests }
            - { pkg: github.com/liverelay/liverelay/internal/store/storesim, desc: only for tests }
            - { pkg: github.com/liverelay/liverelay/internal/store/storetest, desc: only for tests }
            - { pkg: github.com/liverelay/liverelay/internal/support/metric/metrictest, desc: only for tests }
            - { pkg: github.com/liverelay/liverelay/internal/support/testtool, desc: only for tests }
    errcheck:
      exclude-functions:
        - crypto/rand.Read # Documented never to return an error.
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling # Close, Flush, Print and os.Remove
    paths:
      - node_modules

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
