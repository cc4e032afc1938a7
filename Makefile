TOOLS := $(CURDIR)/.tools
VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty 2>/dev/null || echo unknown)
PLATFORMS ?= linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
FUZZ_TIME ?= 500x

export PATH := $(TOOLS)/bin:$(TOOLS)/media/bin:$(PATH)
export CGO_ENABLED := 0

.PHONY: build test test-tools test-packages race race-real-time race-simulations fuzz lint lint-tools cross-compile \
	release clean

build:
	go build -o bin/ ./cmd/...

# Only the stages that do not depend on real time run concurrently.
test: test-tools
	$(MAKE) -j 3 fuzz race-simulations lint cross-compile
	$(MAKE) test-packages
	$(MAKE) race-real-time

test-tools:
	scripts/install-tools.sh "$(TOOLS)" test

# The e2e tests play media in real time, partly from relays of low CPU priority, so they run after the
# other packages, whose simulations use every core. Go's test cache misses the binaries that they build.
test-packages: test-tools
	go test -timeout 20m $$(go list ./... | grep -v '/e2e$$')
	go -C experiments test ./...
	go test -count 1 -parallel 4 -timeout 30m ./e2e

race: race-simulations race-real-time
race-simulations race-real-time: export CGO_ENABLED := 1

# The concurrent packages without their single-threaded simulations, and one fault scenario with instrumented nodes.
CONCURRENT_PACKAGES := ./client ./internal/media ./internal/webrtc/peer \
	$(patsubst %,./internal/%/...,access cluster gateway ingest node relay store support transport) \
	$(patsubst %,./internal/loadtest/%,emulator nodenet proxy)
SIMULATED_LOG_TESTS = $(shell sed -n 's/^func \(Test[A-Za-z0-9]*\).*/\1/p' internal/cluster/replicated/simulat*_test.go | paste -s -d '|' -)
race-real-time:
	go test -race $$(go list $(CONCURRENT_PACKAGES) | grep -v -E '/(cascade|isolation|relay|relaylink|replicated|storesim)$$')
	go test -race -skip '^($(SIMULATED_LOG_TESTS))$$' ./internal/cluster/replicated
	GOFLAGS=-race go test -count 1 -run TestFaultScenarioKeepsEverySafetyPromise ./e2e

# Go 1.26 has one race context for all timers of a synctest bubble, and crashes if two threads receive from expired
# timers at once. The packages that simulate many nodes in one bubble therefore run on one thread.
race-simulations:
	go test -race -cpu 1 -short -skip 'Crowd|FewJoins' ./internal/cluster/cascade ./internal/cluster/isolation
	go test -race -cpu 1 -run 'TestAllViewsAgreeAfterRandomFaults/seed_1_' ./internal/cluster/cascade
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
	scripts/check-bindings.sh

release:
	scripts/build-release.sh "$(VERSION)" $(PLATFORMS)

clean:
	rm -rf bin dist
