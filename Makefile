.PHONY: build demo test generate bench dist

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...

demo: build
	bin/cellmend demo

# A package runs as many tests at once as there are cores, and many of them start whole fleets.
# The simulation is named first because it is long, and needs few cores.
test:
	go test -p 3 -timeout 30m ./internal/lab/sim ./...

generate:
	cd tools && go tool buf generate

dist:
	deploy/dist.sh

bench: build
	CGO_ENABLED=0 go build -trimpath -o bin/ ./experiments/baseline
	bin/cellmend bench --baseline bin/baseline $(BENCH)
