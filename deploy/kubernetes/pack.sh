#!/bin/bash
# pack.sh ROOT NAME ARCHIVE [FLAG]... packs a folder as an OCI image. The flags are those of `umoci config`.
set -euo pipefail
root=$1 name=$2 archive=$3
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
umoci init --layout "$stage/oci"
umoci new --image "$stage/oci:$name"
tar -C "$root" --owner 0 --group 0 --sort name -cf "$stage/layer.tar" .
umoci raw add-layer --image "$stage/oci:$name" "$stage/layer.tar"
umoci config --image "$stage/oci:$name" "${@:4}"
umoci gc --layout "$stage/oci"
tar -C "$stage/oci" -cf "$archive" .
