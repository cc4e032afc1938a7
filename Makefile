TOOLS := $(CURDIR)/.tools
VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty 2>/dev/null || echo unknown)
PLATFORMS ?= linux/amd64 linux/arm64 darwin/amd64 darwin/arm64

export PATH := $(TOOLS)/bin:$(TOOLS)/media/bin:$(PATH)
export CGO_ENABLED := 0

.PHONY: build test lint lint-tools cross-compile release clean
.NOTPARALLEL:

build:
	go build -o bin/ ./cmd/...

test: lint cross-compile
	scripts/install-tools.sh "$(TOOLS)" test
	go test -parallel 4 -timeout 20m ./...

lint-tools:
	scripts/install-tools.sh "$(TOOLS)" lint

lint: lint-tools web/node_modules/.package-lock.json
	golangci-lint run
	npm --prefix web run check

web/node_modules/.package-lock.json: web/package-lock.json
	npm --prefix web ci --no-audit --no-fund

cross-compile:
	GOOS=android GOARCH=arm64 go build ./client ./mobile
	GOOS=android GOARCH=arm64 go build -o /dev/null ./examples/monitor
	GOOS=ios GOARCH=arm64 go build ./client ./mobile
	scripts/check-bindings.sh

release:
	scripts/build-release.sh "$(VERSION)" $(PLATFORMS)

clean:
	rm -rf bin dist
