.PHONY: build demo test generate bench dist

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...

demo: build
	bin/cellmend demo

# A package runs as many tests at once as there are cores, and many of them start whole fleets.
# The simulation is named first because it is long, and needs few cores.
# A package's labs need about two processors, so a small machine tests one package at a time.
test:
	go test -p $$(($$(nproc) < 6 ? 1 : 3)) -timeout 60m ./internal/lab/sim ./...

generate:
	cd tools && go tool buf generate

dist:
	deploy/dist.sh

bench: build
	CGO_ENABLED=0 go build -trimpath -o bin/ ./experiments/baseline
	bin/cellmend bench --baseline bin/baseline $(BENCH)
