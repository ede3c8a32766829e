#!/usr/bin/env bash
# Compares the product's exclusions with wait-for-all.patch, in the simulation and under load. See journal/excused-followers.md.
# Run it from the repository's root. It builds both designs in a temporary directory, from the commit that the patch was written for.
set -euo pipefail
commit=7bde1bb here=$PWD/experiments/excuse work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

for design in exclusions excuses; do
  git clone -q . "$work/$design"
  (
    cd "$work/$design"
    git checkout -q "$commit"
    if [ "$design" = excuses ]; then
      git apply "$here/wait-for-all.patch"
      make generate
    fi
    make build
    cp "$here/testdata/trials_test.go.txt" internal/lab/sim/trials_test.go
    echo "== $design, simulated"
    go test ./internal/lab/sim -run TestExcuseTrials -v
    bin/cellmend simulate --seeds "${SEEDS:-500}" 2>&1 | grep -E 'violates|seeds from' || true
    echo "== $design, with both machines failing together"
    BIN=$PWD/bin cases/open/both-machines-fail-together || true
  )
done

for run in 1 2 3; do
  for design in exclusions excuses; do
    echo "== $design, under load, run $run"
    "$work/$design/bin/cellmend" drill "$here/load.yaml" --out "$work/$design-$run" 2>&1 |
      grep -E 'write latency|^  (cores|calm|global) |PASSED|FAILED' || true
  done
done
