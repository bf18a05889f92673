# Developer commands. Tools are installed into .tools at the versions below.
TOOLS := $(CURDIR)/.tools
BUF_VERSION := v1.75.0
ETCD_VERSION := v3.7.4
GOLANGCI_LINT_VERSION := v2.15.0
PROTOC_GEN_GO_VERSION := v1.36.12
VTPROTOBUF_VERSION := v0.6.0
# The commit of wire.OldestRelease.
OLDEST_RELEASE := beb1449a
MODULES := $(dir $(shell find . -name go.mod -not -path './.*'))
GENERATORS := $(TOOLS)/buf $(TOOLS)/protoc-gen-go $(TOOLS)/protoc-gen-go-vtproto
# Tests are compiled with the tags of a release.
export GOFLAGS += -tags=$(shell cat scripts/build-tags)

.PHONY: help build release image test-install deploy-tools lint-scripts test test-nocgo test-race test-race-packages test-race-simulation test-upgrade test-mutations simulate lint lint-dashboard promtool generate check-generated dev bench peers seaweedfs redis-clients lint-redis-clients packages lint-packages known-issues lint-known-issues clean

help: ## List the commands
	@grep -E '^[a-z-]+:.*## ' $(MAKEFILE_LIST) | sed -E 's/:.*## /\t/' | expand -t 18

build: ## Build bin/kvgate and bin/kvbench
	VERSION= scripts/build-executables bin

VERSION ?= $(shell git describe --tags --always --dirty)
PLATFORMS ?= linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
release: ## Write static archives and their checksums to dist: VERSION=v1.2.3 PLATFORMS=linux/amd64
	scripts/build-release '$(VERSION)' dist $(PLATFORMS)

IMAGE ?= kvgate
image: ## Build the container image: IMAGE=registry.example.com/kvgate VERSION=v1.2.3; needs Docker
	docker build --build-arg VERSION='$(VERSION)' --tag '$(IMAGE):$(VERSION)' .

test-install: ## Install from an archive and from a local git URL, and run the main job with each
	scripts/test-install

test: ## Run the tests
	go test ./...

test-nocgo: ## Run the tests of the packages that differ in a build without cgo
	CGO_ENABLED=0 go test -short ./internal/kv/... ./internal/runtimetuning ./internal/cli

# The admission tests share nothing between goroutines and are slow with the detector, so they are left out.
# With several threads, Go 1.26 can run two timers of one synctest bubble on one race detector context,
# which crashes the detector. So each process gets one thread, and each test of the two slowest packages its own process.
# The tests of readers beside a commit have no bubble, and run again on several threads.
test-race: test-race-packages test-race-simulation ## Run the short tests with the race detector

test-race-packages:
	go test -race -short -cpu=1 -timeout=20m $$(go list ./... | grep -v -e /internal/testing/sim$$ -e /internal/admission$$ -e /internal/kv$$)
	$(call run-race-processes,internal/kv)
	go test -race -short -cpu=4 ./internal/kv -run='NeverGoBackwards|SeeWholeCommits|KeepBatchOrder|SkipNoLiveRow'

test-race-simulation:
	$(call run-race-processes,internal/testing/sim)

define run-race-processes
go test -race -c -o $(TOOLS)/$(notdir $(1)).race.test ./$(1)
cd $(1) && $(TOOLS)/$(notdir $(1)).race.test -test.list='^(Test|Fuzz|Example)' | \
	xargs -P $(PROCESSES) -I NAME $(TOOLS)/$(notdir $(1)).race.test -test.short -test.cpu=1 -test.run='^NAME$$'
endef

test-upgrade: ## Upgrade a cluster of the previous release under load, and roll one back; needs the git history
	@if git cat-file -e '$(OLDEST_RELEASE)^{commit}' 2>/dev/null; then \
		$(MAKE) --no-print-directory $(TOOLS)/$(OLDEST_RELEASE)/kvgate && \
		go test ./test/upgrade -count=1 -run='^TestRollingUpgrade$$' -upgrade.previous=$(TOOLS)/$(OLDEST_RELEASE)/kvgate; \
	else \
		echo 'The rolling upgrade test is skipped, because this checkout lacks commit $(OLDEST_RELEASE).'; \
	fi

SEEDS ?= 1000
FIRST_SEED ?= 1
SHARD_KEY ?= false
FEED ?= false
CACHE ?= false
STANDBY ?= false
REPEAT ?= 1
DURATION ?= 0
PROCESSES ?= $(shell getconf _NPROCESSORS_ONLN)
test-mutations: ## Plant known bugs, one at a time, and require the simulation to detect each
	go test ./test/mutation -v -count=1 -timeout=30m -mutation.run

simulate: ## Run the fault simulation: SEEDS=1000 FIRST_SEED=1 REPEAT=1 SHARD_KEY=false FEED=false CACHE=false STANDBY=false, or SEEDS=0 DURATION=8h
	go test ./internal/testing/sim -v -count=1 -timeout=0 -run='^TestSimulation$$' -sim.seeds=$(SEEDS) -sim.first-seed=$(FIRST_SEED) \
		-sim.repeat=$(REPEAT) -sim.duration=$(DURATION) -sim.processes=$(PROCESSES) -sim.shard-key=$(SHARD_KEY) -sim.feed=$(FEED) \
		-sim.cache=$(CACHE) -sim.standby=$(STANDBY)

lint: $(TOOLS)/golangci-lint ## Run go vet and golangci-lint on every module
	set -e; for module in $(MODULES); do (cd $$module && go vet ./... && $(TOOLS)/golangci-lint run ./...); done

lint-dashboard: internal/dashboard/node_modules ## Type-check and lint the dashboard's JavaScript; needs npm
	cd internal/dashboard && npm run --silent check

lint-scripts: deploy-tools ## Run shellcheck; needs micromamba
	$(TOOLS)/peers/shellcheck .ci/run $(filter-out scripts/build-tags %.py,$(wildcard scripts/*)) deploy/kubernetes/roll-storage

deploy-tools: $(TOOLS)/peers/kubectl ## Install kubectl, for test/deploy, and shellcheck; needs micromamba

promtool: $(TOOLS)/peers/promtool ## Install promtool, which the tests of the alert rules need; needs apt-get

generate: $(GENERATORS) ## Regenerate the protobuf code
	$(TOOLS)/buf generate

check-generated: $(GENERATORS) ## Fail if the protobuf code or go.mod is out of date
	set -e; output=$$(mktemp -d); trap 'rm -rf "$$output"' EXIT; \
	$(TOOLS)/buf generate --output "$$output"; \
	for file in "$$output"/internal/wire/*; do diff -u "internal/wire/$${file##*/}" "$$file"; done
	go mod tidy -diff

dev: ## Start a local cluster
	go run ./cmd/kvgate dev

bench: ## Run the steady benchmark
	go run ./cmd/kvbench run steady

peers: $(TOOLS)/peers/etcd $(TOOLS)/peers/valkey-server ## Install etcd and valkey-server into .tools/peers; needs micromamba

seaweedfs: $(TOOLS)/peers/weed ## Install SeaweedFS, for the S3 backup test, into .tools/peers; needs micromamba

redis-clients: $(TOOLS)/peers/redis-cli $(TOOLS)/peers/python-with-libraries test/redis/clients/node_modules ## Install the Redis clients of test/redis; needs micromamba and npm

lint-redis-clients: redis-clients ## Lint the Python and JavaScript tests of test/redis
	$(TOOLS)/peers/ruff check --no-cache test/redis/clients
	npm run --prefix test/redis/clients lint

packages: $(TOOLS)/python/bin/mypy clients/node/node_modules examples/chat/node/node_modules ## Install what clients and examples need; needs micromamba and npm

lint-packages: packages ## Lint and type-check the Python and JavaScript of clients and examples
	$(TOOLS)/python/bin/ruff check --no-cache --config clients/python/pyproject.toml clients/python examples/chat/python scripts
	$(TOOLS)/python/bin/mypy --strict --cache-dir $(TOOLS)/mypy-cache clients/python/src examples/chat/python scripts
	npm run --silent --prefix clients/node check
	clients/node/node_modules/.bin/eslint --max-warnings 0 --config clients/node/eslint.config.js examples/chat/node
	clients/node/node_modules/.bin/tsc --project examples/chat/node

known-issues: $(TOOLS)/python/bin/mypy $(TOOLS)/peers/valkey-server ## Run the scripts of docs/known-issues.md: ARGUMENTS='redis --control'; needs micromamba
	PATH="$(TOOLS)/peers:$$PATH" $(TOOLS)/python/bin/python -B test/knownissues/run.py $(ARGUMENTS)

lint-known-issues: $(TOOLS)/python/bin/mypy ## Lint the scripts of test/knownissues
	$(TOOLS)/python/bin/ruff check --no-cache test/knownissues

clean: ## Remove build output and tools
	rm -rf bin $(TOOLS) internal/dashboard/node_modules test/redis/clients/node_modules clients/node/node_modules examples/chat/node/node_modules

$(TOOLS)/$(OLDEST_RELEASE)/kvgate:
	set -e; source=$$(mktemp -d); trap 'rm -rf "$$source"' EXIT; git archive $(OLDEST_RELEASE) | tar --extract --directory "$$source"; \
	VERSION= "$$source/scripts/build-executables" $(@D) ./cmd/kvgate

$(TOOLS)/buf:
	GOBIN=$(TOOLS) go install github.com/bufbuild/buf/cmd/buf@$(BUF_VERSION)

$(TOOLS)/protoc-gen-go:
	GOBIN=$(TOOLS) go install google.golang.org/protobuf/cmd/protoc-gen-go@$(PROTOC_GEN_GO_VERSION)

$(TOOLS)/protoc-gen-go-vtproto:
	GOBIN=$(TOOLS) go install github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@$(VTPROTOBUF_VERSION)

$(TOOLS)/golangci-lint:
	GOBIN=$(TOOLS) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

# `go install` rejects the replace directives of etcd's go.mod, so a temporary module builds it.
$(TOOLS)/peers/etcd:
	set -e; module=$$(mktemp -d); trap 'rm -rf "$$module"' EXIT; cd "$$module"; go mod init etcd; \
	go get go.etcd.io/etcd/server/v3@$(ETCD_VERSION); go build -o $@ go.etcd.io/etcd/server/v3

$(TOOLS)/peers/valkey-server:
	micromamba create -y -q -p $(TOOLS)/valkey -c conda-forge valkey-server
	mkdir -p $(@D) && ln -sf ../valkey/bin/valkey-server $@

internal/dashboard/node_modules: internal/dashboard/package-lock.json
	cd $(@D) && npm ci --no-audit --no-fund
	touch $@

# Installing Debian's package would also start a Prometheus server.
$(TOOLS)/peers/promtool:
	set -e; package=$$(mktemp -d); trap 'rm -rf "$$package"' EXIT; cd "$$package"; \
	apt-get download promtool 2>/dev/null || apt-get download prometheus; \
	dpkg-deb --extract ./*.deb .; install -D usr/bin/promtool $@

$(TOOLS)/peers/kubectl:
	micromamba create -y -q -p $(TOOLS)/deploy -c conda-forge kubernetes-client shellcheck
	mkdir -p $(@D) && ln -sf $(TOOLS)/deploy/bin/shellcheck $(TOOLS)/deploy/bin/kubectl $(@D)

$(TOOLS)/peers/weed:
	micromamba create -y -q -p $(TOOLS)/seaweedfs -c conda-forge seaweedfs
	mkdir -p $(@D) && ln -sf ../seaweedfs/bin/weed $@

# Debian's redis-py speaks only RESP2, so the clients come from conda-forge.
$(TOOLS)/peers/redis-cli:
	micromamba create -y -q -p $(TOOLS)/redis-clients -c conda-forge redis-server redis-py ruff
	mkdir -p $(@D)
	ln -sf $(TOOLS)/redis-clients/bin/python $(@D)/python-with-redis
	ln -sf $(TOOLS)/redis-clients/bin/ruff $(TOOLS)/redis-clients/bin/redis-benchmark $(TOOLS)/redis-clients/bin/redis-cli $(@D)

# LangChain constrains the version of Python, so the libraries have an environment of their own.
$(TOOLS)/peers/python-with-libraries:
	micromamba create -y -q -p $(TOOLS)/redis-libraries -c conda-forge redis-py django langchain-community
	mkdir -p $(@D) && ln -sf $(TOOLS)/redis-libraries/bin/python $@

test/redis/clients/node_modules: test/redis/clients/package-lock.json
	npm ci --no-audit --no-fund --prefix $(@D)
	touch $@

$(TOOLS)/python/bin/mypy:
	micromamba create -y -q -p $(TOOLS)/python -c conda-forge 'redis-py>=7.4,<8' hiredis aiohttp pip setuptools ruff mypy

clients/node/node_modules examples/chat/node/node_modules: %/node_modules: %/package-lock.json
	cd $(@D) && npm ci --no-audit --no-fund
	touch $@
