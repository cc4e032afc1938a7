TOOLS := $(CURDIR)/.tools
VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty 2>/dev/null || echo unknown)
PLATFORMS ?= linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
FUZZ_TIME ?= 500x

export PATH := $(TOOLS)/bin:$(TOOLS)/media/bin:$(PATH)
export CGO_ENABLED := 0

.PHONY: build test test-tools test-packages e2e race race-real-time race-simulations fuzz lint lint-tools \
	cross-compile release clean

build:
	go build -o bin/ ./cmd/...

test: test-tools lint-tools web/node_modules/.package-lock.json
	scripts/run-test-stages.sh

test-tools:
	scripts/install-tools.sh "$(TOOLS)" test

# The packages with the longest tests start first.
test-packages: test-tools
	go test -timeout 20m $$(go list ./internal/relay ./internal/cluster/... ./internal/native/viewer ./... | grep -v 'liverelay/e2e$$')
	go -C experiments test ./...

# For a subset: make e2e E2E_FLAGS='-run Ingest -parallel 2'
e2e: test-tools web/node_modules/.package-lock.json
	go run ./scripts/e2e $(E2E_FLAGS)

race: race-simulations race-real-time
race-simulations race-real-time: export CGO_ENABLED := 1

# The concurrent packages without their single-threaded simulations, and one fault scenario with instrumented nodes.
CONCURRENT_PACKAGES := ./client ./internal/media ./internal/webrtc/peer \
	$(patsubst %,./internal/%/...,access cluster egress gateway ingest node relay store support transport) \
	$(patsubst %,./internal/loadtest/%,emulator nodenet proxy)
SIMULATED_LOG_TESTS = $(shell sed -n 's/^func \(Test[A-Za-z0-9]*\).*/\1/p' internal/cluster/replicated/simulat*_test.go | paste -s -d '|' -)
race-real-time:
	go test -race $$(go list $(CONCURRENT_PACKAGES) | grep -v -E '/(admin|bridge|cascade|isolation|recorder|relay|relaylink|replicated|route|storesim)$$')
	go test -race -parallel 6 ./internal/ingest/bridge # Each test runs several ffmpeg processes in real time.
	go test -race -skip '^($(SIMULATED_LOG_TESTS))$$' ./internal/cluster/replicated
	GOFLAGS=-race go test -count 1 -run TestFaultScenarioKeepsEverySafetyPromise ./e2e

# Go 1.26 has one race context for all timers of a synctest bubble, and crashes if two threads receive from expired
# timers at once. The packages that simulate many nodes in one bubble therefore run on one thread.
race-simulations:
	go test -race -cpu 1 -short -skip 'Crowd|FewJoins' $(patsubst %,./internal/%,cluster/cascade cluster/isolation \
		cluster/route egress/recorder node/admin shows/state)
	go test -race -cpu 1 -run '^(TestSimulation|TestAllViewsAgreeAfterRandomFaults)$$/^(seed_)?0$$' \
		./internal/cluster/cascade ./internal/consensus ./internal/shows/registry
	go test -race -cpu 1 -run 'TestSimulation|MissedAnEntry|ReachesEveryRegion|AreRefilled' ./internal/cluster/replicated -seeds 1

fuzz:
	scripts/fuzz.sh "$(FUZZ_TIME)"

lint-tools:
	scripts/install-tools.sh "$(TOOLS)" lint

lint: lint-tools web/node_modules/.package-lock.json
	golangci-lint run
	cd experiments && golangci-lint run
	npm --prefix web run check

web/node_modules/.package-lock.json: web/package-lock.json
	npm --prefix web ci --no-audit --no-fund

cross-compile:
	GOOS=darwin GOARCH=arm64 go build ./cmd/...
	GOOS=android GOARCH=arm64 go build ./client ./mobile
	GOOS=android GOARCH=arm64 go build -o /dev/null ./examples/monitor
	GOOS=ios GOARCH=arm64 go build ./client ./mobile
	GOOS=windows GOARCH=amd64 go build ./client
	GOOS=wasip1 GOARCH=wasm go -C experiments vet ./webtransport/engine
	scripts/check-bindings.sh

release:
	scripts/build-release.sh "$(VERSION)" $(PLATFORMS)

clean:
	rm -rf bin dist
