#!/bin/sh
# Builds a release in dist/: for each architecture an archive of static programs
# and, if dpkg-deb is installed, a Debian package; then SHA256SUMS.
#
#   VERSION=1.2.0 ARCHES=amd64 deploy/dist.sh
set -eu
cd "$(dirname "$0")/.."
umask 022

commits=$(git rev-list --count HEAD 2>/dev/null || echo 0)
release=$(sed -n 's/^const Release = "\(.*\)"$/\1/p' internal/version/version.go)
version=${VERSION:-$release.$commits}
SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct 2>/dev/null || date +%s)}
export SOURCE_DATE_EPOCH

stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
rm -rf dist
mkdir dist

for arch in ${ARCHES:-amd64 arm64}; do
	name=cellmend_${version}_$arch
	root=$stage/$name
	mkdir -p "$root/usr/bin" "$root/usr/lib/systemd/system" "$root/usr/share/doc/cellmend" "$root/usr/share/cellmend"
	CGO_ENABLED=0 GOOS=linux GOARCH=$arch go build -trimpath -ldflags '-s -w' -o "$root/usr/bin/" ./cmd/...
	cp deploy/systemd/*.service "$root/usr/lib/systemd/system/"
	install -D -m 644 deploy/sysusers.conf "$root/usr/lib/sysusers.d/cellmend.conf"
	cp LICENSE CHANGELOG.md docs/*.md docs/*.png "$root/usr/share/doc/cellmend/"
	for dir in monitoring drills; do
		if [ -d $dir ]; then cp -R $dir "$root/usr/share/cellmend/"; fi
	done
	tar -C "$root" --owner=0 --group=0 --sort=name --mtime="@$SOURCE_DATE_EPOCH" --transform "s,^usr,$name," -czf "dist/$name.tar.gz" usr

	if ! command -v dpkg-deb >/dev/null; then
		echo "no Debian package for $arch: dpkg-deb is not installed" >&2
		continue
	fi
	mkdir "$root/DEBIAN"
	sed "s/@VERSION@/$version/; s/@ARCH@/$arch/" deploy/debian/control >"$root/DEBIAN/control"
	install -m 755 deploy/debian/postinst "$root/DEBIAN/"
	dpkg-deb --root-owner-group -Zgzip --build "$root" "dist/$name.deb" >/dev/null
done

cd dist
sha256sum cellmend_* | tee SHA256SUMS
