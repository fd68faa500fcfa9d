CORES := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)

.PHONY: build run lint quick check check-packages test repeat test-slow test-root test-open-bugs test-open-bugs-long test-kubernetes test-proxies test-commands conformance models simulate mutations browser scale lab fleet reference bench release

build: ## Leave one static binary at bin/strake.
	CGO_ENABLED=0 go build -o bin/strake ./cmd/strake

run: build ## Run a cluster on this machine, in .strake/.
	bin/strake up

lint: ## Check the format, and run the linters.
	@unformatted=$$(gofmt -l $$(go list -f '{{.Dir}}' ./...) | sort -u); test -z "$$unformatted" || { echo "not formatted:" $$unformatted; exit 1; }
	go vet -tags slow,root,scale,browser,scripts ./...
	go tool staticcheck -tags slow,root,scale,browser,scripts ./...

# These packages take longest, so each runs as three processes, which share its tests by the length of their names, modulo three.
SHARDED    := strake/internal/coordinator/etcd strake/internal/stream/manager
IN_PROCESS  = $(shell go list ./... | grep -v ^strake/test/) strake/test/harness strake/test/known strake/test/lab/... strake/test/model strake/test/monitoring strake/test/mutations strake/test/runner

check: ## Lint, and run the tests that need no cluster. Results are cached, and there is no race detector.
	@$(MAKE) --no-print-directory -j lint check-packages check-shard-0 check-shard-1 check-shard-2

# Go's cache does not see what the go command reads when a test runs it, as test/lint does.
check-packages:
	@go test -count=1 ./test/lint/...
	@go test $(filter-out $(SHARDED),$(IN_PROCESS))

check-shard-%:
	@go test -run '^(...)*.{$*}$$' $(SHARDED)

# test/runner/suites.go says how each package's tests are compiled and run. FLAGS=-help lists the runner's settings.
RUNNER = go run ./test/runner $(FLAGS)

quick: ## Test the packages that differ from main, or those in PACKAGES, and a cluster in one process. There is no race detector.
	@$(RUNNER) -suites quick $(or $(PACKAGES),-edited) ./test/harness

test: ## Run make lint and every test that needs neither root nor a quiet machine, as one queue. ALSO names further suites.
	$(RUNNER) -lint -suites 'default $(ALSO)' $(PACKAGES)

repeat: ## Run the tests that match RUN in PACKAGES 50 times, or COUNT, side by side and as make test runs them.
	@test -n '$(RUN)' -a -n '$(PACKAGES)' || { echo "usage: make repeat RUN=TestName PACKAGES=./internal/rpc"; exit 2; }
	@$(RUNNER) -suites 'default $(ALSO)' -count $(or $(COUNT),50) -run '$(value RUN)' $(PACKAGES)

test-slow: ## Run the tests that are timed, or take minutes or gigabytes. They need a quiet machine.
	$(RUNNER) -suites slow

test-root: ## Run the tests that need root: those that have the kernel drop chosen packets, and a small lab.
	$(RUNNER) -suites root

test-open-bugs: ## Run the quick scripts that show open bugs. They need root and Python, and install Microsoft's SDKs in .cache/.
	$(RUNNER) -suites open-bugs

test-open-bugs-long: build ## Run the other scripts of open bugs, which take minutes or gigabytes.
	STRAKE_BINARY=$(CURDIR)/bin/strake go test -tags scripts -count=1 -timeout 0 -v -run TestOpenBugs ./test/known -parallel 1 -long

test-kubernetes: build ## Install the Helm chart on a real control plane, and run its pods as processes. It needs root; test/kubernetes/run.py lists the programs.
	python3 test/kubernetes/run.py bin/strake

test-proxies: ## Put the configurations for HAProxy and nginx in front of a cluster. It needs both programs.
	go test -tags scripts -count=1 ./test/proxies

test-commands: build ## Run strake apply and strake certs renew again and again during strake chaos. FLAGS go to that.
	python3 test/commands/run.py bin/strake $(FLAGS)

models: ## Search the largest worlds of the models of reads and deadlines. Each takes up to 3 GiB.
	go test -count=1 -timeout 0 -v -parallel 4 ./test/model/confirm -full

simulate: ## Run 10,000 seeds of the simulation; SEEDS, FIRST_SEED and WORKERS change that.
	go test -count=1 -timeout 0 -v -tags invariants -run TestRandomFaults ./test/simulation \
		-seeds $(or $(SEEDS),10000) -first-seed $(or $(FIRST_SEED),1) -workers $(or $(WORKERS),$(CORES))

bench: build ## Reproduce docs/performance.md. ONLY picks sections; FLAGS=-list names them, and FLAGS=-help the settings.
	go run ./internal/tools/bench/suite -only "$(ONLY)" $(FLAGS)

browser: build ## Test the dashboard in Chromium, from PATH or CHROMIUM, and leave screenshots in .cache/screenshots.
	STRAKE_BINARY=$(CURDIR)/bin/strake go test -tags browser -count=1 ./test/browser

scale: build ## Measure hundreds of idle nodes, the managers at full size, and 100 million rows. It needs 32 GiB of memory and 30 GB of disk.
	STRAKE_BINARY=$(CURDIR)/bin/strake go test -tags scale -count=1 -timeout 0 -v ./test/scale

lab: build ## Overload and harm clusters whose nodes have narrow links and CPU quotas. It needs root; FLAGS=-help lists the settings.
	go build -o bin/lab ./test/lab
	bin/lab $(FLAGS)

fleet: build ## Build the program that runs the main job and its three failures on many machines.
	CGO_ENABLED=0 go build -o bin/fleet ./test/fleet

reference: ## Write the pages of commands, settings and metrics from the code.
	STRAKE_REWRITE_REFERENCE=1 go test -count=1 -run TestTheReferenceHas ./internal/cli ./internal/node ./internal/admin/metrics

mutations: ## Break each safety rule in turn, and show which checks notice.
	go run ./test/mutations -workers $(or $(WORKERS),$(CORES))

conformance: build ## Install and run other people's clients and test suites; SUITES picks some.
	python3 test/conformance/run.py $(SUITES)

# A release is named by the version in the source. It has an image if Podman or Docker is running, unless ENGINE=none.
ARCHES  ?= $(shell go env GOHOSTARCH)
VERSION := $(shell sed -n 's/^const version = "\(.*\)"$$/\1/p' internal/node/version.go)
ifneq ($(filter release%,$(MAKECMDGOALS)),)
ENGINE  ?= $(shell for engine in podman docker; do $$engine info >/dev/null 2>&1 && { echo $$engine; exit; }; done; echo none)
override ENGINE := $(ENGINE)
endif
ROOTS   ?= $(firstword $(wildcard /etc/ssl/certs/ca-certificates.crt /etc/pki/tls/certs/ca-bundle.crt /etc/ssl/cert.pem))
NFPM    := go run github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0

release: ## Leave an archive, a Debian package, a container image and their checksums in dist/. ARCHES='amd64 arm64' builds for other machines too.
	rm -rf dist
	$(MAKE) $(addprefix release-,$(ARCHES)) ENGINE=$(ENGINE)
	test $(ENGINE) = none || $(ENGINE) tag localhost/strake:$(VERSION)-$(firstword $(ARCHES)) localhost/strake:latest
	cd dist && rm -r linux_* && sha256sum strake* >SHA256SUMS

# The archive has the source too, since the documents link to it.
release-%:
	CGO_ENABLED=0 GOOS=linux GOARCH=$* go build -trimpath -ldflags -s -o dist/linux_$*/strake ./cmd/strake
	git ls-files | tar -czf dist/strake_$(VERSION)_linux_$*.tar.gz --owner 0 --group 0 --files-from - -C dist/linux_$* strake
	ARCH=$* VERSION=$(VERSION) $(NFPM) package --config deploy/nfpm.yaml --packager deb --target dist/strake_$(VERSION)_$*.deb
ifneq ($(ENGINE),none)
	mkdir -p dist/linux_$*/data
	cp $(ROOTS) dist/linux_$*/roots.pem
	$(ENGINE) build --platform linux/$* --file deploy/Containerfile --tag localhost/strake:$(VERSION)-$* dist/linux_$*
	$(ENGINE) save --output dist/strake_$(VERSION)_image_$*.tar localhost/strake:$(VERSION)-$*
endif
