.PHONY: build demo test test-postgres test-mysql test-lab generate bench dist image

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...

demo: build
	bin/cellmend demo

# Half as many packages as there are cores run two tests each, so no more tests run at once than there are cores.
# The simulation is named first because it is the longest. CONTRIBUTING.md describes these commands.
SIMULATION = ./internal/lab/sim
test:
	CELLMEND_TESTS=none go test -p $$((($$(nproc) + 1) / 2)) -parallel 2 -timeout 30m $(TESTFLAGS) $(SIMULATION) $$(go list ./... | grep -vx cellmend/internal/lab/sim)

# These run one package at a time, since each runs as many tests at once as there are cores.
SERVER_TESTS = go test -count 1 -p 1 -timeout 3h $(TESTFLAGS)

test-postgres:
	CELLMEND_TESTS=postgres,lab $(SERVER_TESTS) ./internal/postgres/... ./cmd/cellmend-postgres

test-mysql:
	CELLMEND_TESTS=mysql,lab $(SERVER_TESTS) ./internal/mysql/... ./cmd/cellmend-mysql

test-lab:
	CELLMEND_TESTS=lab $(SERVER_TESTS) ./cmd/cellmend ./internal/joining ./internal/lab ./internal/lab/bench ./internal/lab/drill

generate:
	cd tools && go tool buf generate

dist:
	deploy/dist.sh

bench: build
	CGO_ENABLED=0 go build -C experiments -trimpath -o ../bin/ ./baseline
	bin/cellmend bench --baseline bin/baseline $(BENCH)

image:
	deploy/kubernetes/image.sh
