#!/bin/bash
# Builds dist/cellmend-ENGINE.tar, an OCI image of cellmend and of this machine's database server, with the libraries that those load.
# It downloads no image. If LOAD is set, it then runs that command on the archive.
#
#   ENGINE=mysql IMAGE=registry.example/cellmend:1 LOAD='kind load image-archive' deploy/kubernetes/image.sh
set -euo pipefail
cd "$(dirname "$0")/../.."
umask 022

engine=${ENGINE:-postgres}
release=$(sed -n 's/^const Release = "\(.*\)"$/\1/p' internal/version/version.go)
image=${IMAGE:-localhost/cellmend-$engine:$release}
archive=${ARCHIVE:-dist/cellmend-$engine.tar}

find_program() { type -P "$1" || { echo "$1 is not on PATH: install it, as docs/kubernetes.md says." >&2 && return 1; }; }
find_program umoci >/dev/null

root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
chmod 755 "$root"
mkdir -p "$root"/{etc,tmp,usr/{bin,lib,lib64,local/bin}} "$(dirname "$archive")"
for merged in bin lib lib64; do ln -s "usr/$merged" "$root/$merged"; done

# add PATH... copies files and folders to the same paths in the image, since the servers find their other files by their own path.
add() { realpath -s "$@" | sed 's,^/,,' | tar -C / -ch --hard-dereference --exclude bitcode --exclude 'llvmjit*' --exclude pgxs -T - | tar -C "$root" -x --keep-directory-symlink; }

# add_programs PATH... also adds the libraries that they load.
add_programs() {
  local libraries
  add "$@"
  mapfile -t libraries < <(find -L "$@" -type f \( -perm -u+x -o -name '*.so' \) ! -name 'llvmjit*' -exec ldd {} + 2>/dev/null | grep -oP '/\S+(?= \(0x)' | sort -u)
  add "${libraries[@]}"
}

case $engine in
postgres)
  config=$(find_program pg_config)
  servers=$("$config" --bindir)
  add_programs "$servers" "$("$config" --pkglibdir)"
  add "$("$config" --sharedir)"
  ;;
mysql)
  servers=$(dirname "$(realpath "$(find_program mysqld)")")
  mapfile -t settings < <(mysqld --no-defaults --verbose --help | awk '$1 == "plugin-dir" || $1 == "lc-messages-dir" { print $2 }')
  add_programs "$servers/mysqld" "$(find_program mysql)" "${settings[@]}"
  ;;
*) echo "ENGINE is $engine, and must be postgres or mysql." >&2 && exit 2 ;;
esac

# The servers run commands through a shell. tini collects the replicas that outlive their host.
for program in tini sh cat cp env ls mkdir mv rm sleep test locale; do
  path=$(find_program $program)
  add_programs "$path"
  [ -e "$root/usr/bin/$program" ] || ln -s "$path" "$root/usr/bin/$program"
done
if path=$(type -P pgbackrest) && [ "$engine" = postgres ]; then add_programs "$path"; fi
for optional in /usr/lib/locale /usr/share/zoneinfo /etc/ssl/certs/ca-certificates.crt; do [ ! -e $optional ] || add $optional; done
echo 'cellmend:x:999:999::/tmp:/bin/sh' >"$root/etc/passwd"
echo 'cellmend:x:999:' >"$root/etc/group"

export CGO_ENABLED=0
go build -trimpath -ldflags '-s -w' -o "$root/usr/local/bin/" ./cmd/cellmend "./cmd/cellmend-$engine"
go build -C deploy/kubernetes -trimpath -ldflags '-s -w' -o "$root/usr/local/bin/" ./cellmend-kube

deploy/kubernetes/pack.sh "$root" "$image" "$archive" --config.user 999:999 --config.env "PATH=/usr/local/bin:$servers:/usr/bin" --config.cmd cellmend
echo "Wrote $image to $archive."
# shellcheck disable=SC2086 # it is a command with its arguments
[ -z "${LOAD:-}" ] || $LOAD "$archive"
