.PHONY: build demo test generate bench dist

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...

demo: build
	bin/cellmend demo

test:
	go test ./...

generate:
	cd tools && go tool buf generate

dist:
	deploy/dist.sh

bench: build
	CGO_ENABLED=0 go build -trimpath -o bin/ ./experiments/baseline
	bin/cellmend bench --baseline bin/baseline $(BENCH)
