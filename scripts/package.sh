#!/usr/bin/env bash
# Packs a binary into target/dist: an archive, a Debian package, the Python, Node and JVM clients, and their checksums.
# `make release` runs it on the profile-guided build.
set -euo pipefail
binary=$(realpath "${1:?usage: scripts/package.sh BINARY}")
cd "$(dirname "$0")/.."
umask 022

dist=$PWD/target/dist
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
rm -rf "$dist" && mkdir -p "$dist"
read -r _ release commit < <("$binary" --version | tr -d '()')

# What goes under /usr or /usr/local.
name=flotilla-$release-linux-$(uname -m)
tree=$work/$name
install -D --strip "$binary" "$tree/bin/flotilla"
for script in bash:bash-completion/completions/flotilla zsh:zsh/site-functions/_flotilla fish:fish/vendor_completions.d/flotilla.fish; do
  "$binary" completions "${script%%:*}" | install -D -m 644 /dev/stdin "$tree/share/${script#*:}"
done
"$binary" man "$tree/share/man/man1"
gzip -9n "$tree"/share/man/man1/*
install -D -m 644 -t "$tree/share/doc/flotilla" LICENSE CHANGELOG.md deploy/{alerts.yml,grafana-dashboard.json,flotilla.service,flotilla.toml}
tar --create --gzip --sort=name --owner=0 --group=0 --file "$dist/$name.tar.gz" --directory "$work" "$name"

root=$work/debian/tmp
install -D -t "$root/DEBIAN" deploy/debian/{postinst,prerm,postrm}
cp deploy/debian/control "$work/debian"
cp -r "$tree" "$root/usr"
mv "$root"/usr/share/zsh/{site-functions,vendor-completions}
mv "$root"/usr/share/doc/flotilla/{LICENSE,copyright}
rm "$root/usr/share/doc/flotilla/flotilla.service"
sed 's#/usr/local/bin/#/usr/bin/#' deploy/flotilla.service | install -D -m 644 /dev/stdin "$root/usr/lib/systemd/system/flotilla.service"
# The example's sizes suit only one kind of machine, and the defaults suit any.
sed 's/^[a-z]/# &/' deploy/flotilla.toml | install -D -m 644 /dev/stdin "$root/etc/flotilla/flotilla.toml"
install -m 644 deploy/debian/node.env "$root/etc/flotilla"
printf '/etc/flotilla/%s\n' flotilla.toml node.env >"$root/DEBIAN/conffiles"
# The date orders the builds of one release, so that apt takes a later one for an upgrade.
committed=@$(git log -1 --format=%ct 2>/dev/null || stat --format=%Y Cargo.toml)
cat >"$work/debian/changelog" <<END
flotilla ($release+$(date --utc --date "$committed" +%Y%m%d%H%M%S).${commit//[^a-z0-9]/.}) unstable; urgency=medium

  * See CHANGELOG.md.

 -- $(sed -n 's/^Maintainer: //p' deploy/debian/control)  $(date --rfc-email --date "$committed")
END
(cd "$work" && dpkg-shlibdeps "$root/usr/bin/flotilla" && dpkg-gencontrol)
dpkg-deb --root-owner-group --build "$root" "$dist" >/dev/null

# From a copy, since a build leaves files beside its source.
mkdir "$work/python"
cp -r LICENSE clients/python/{flotilla,pyproject.toml,README.md} "$work/python"
python3 -m venv "$work/venv"
"$work/venv/bin/pip" wheel --quiet --disable-pip-version-check --no-deps --wheel-dir "$dist" "$work/python"

make --no-print-directory build-node build-jvm
cp "target/jvm/flotilla-client-$release.jar" "$dist"
cp clients/jvm/pom.xml "$dist/flotilla-client-$release.pom"
(cd "$dist" && npm pack --loglevel error ../node/package >/dev/null)

(cd "$dist" && sha256sum -- * >"$work/sums" && mv "$work/sums" SHA256SUMS)
echo "Packed flotilla $release ($commit) into target/dist:"
ls -1 "$dist"
