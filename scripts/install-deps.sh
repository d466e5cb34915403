#!/usr/bin/env bash
# install-deps.sh GROUP...: installs whatever is missing of scripts/deps/GROUP.apt (with apt) and
# scripts/deps/GROUP.pip and GROUP.conda (into .venv), and says so first.
set -euo pipefail
cd "$(dirname "$0")/.."

as_root=()

entries() { [ ! -f "$1" ] || sed -e 's/#.*//' -e '/^[[:space:]]*$/d' "$1"; }
installed() { [ "$(dpkg-query -W -f '${db:Status-Status}\n' "$1" 2>/dev/null | head -n 1)" = installed ]; }

# Of "a|b", the first that this distribution has.
choose() {
  local name
  if [[ $1 == *'|'* ]]; then
    for name in ${1//|/ }; do
      if installed "$name" || [ -n "$(apt-cache madison "$name" 2>/dev/null)" ]; then
        echo "$name"
        return
      fi
    done
  fi
  echo "${1%%|*}"
}

missing_packages() {
  local group entry name
  for group in "$@"; do
    for entry in $(entries "scripts/deps/$group.apt"); do
      name=$(choose "$entry")
      installed "$name" || echo "$name"
    done
  done
}

# Debian starts a server as soon as it is installed, and at every boot. Only the programs are wanted here.
switch_off_services() {
  local package unit
  command -v systemctl >/dev/null || return 0
  for package in "$@"; do
    case $package in
      etcd-server) unit=etcd ;;
      prometheus | redis-server) unit=$package ;;
      *) continue ;;
    esac
    echo "Switching off the $unit service that came with it. \`systemctl enable --now $unit\` brings it back."
    "${as_root[@]}" systemctl --quiet disable "$unit" || true
    [ ! -d /run/systemd/system ] || "${as_root[@]}" systemctl stop "$unit" || true
  done
}

install_system_packages() {
  if ! command -v apt-get >/dev/null; then
    echo "This system has no apt. Going on as if the equivalents of scripts/deps/*.apt were installed."
    return
  fi
  local missing
  missing=$(missing_packages "$@" | xargs)
  [ -n "$missing" ] || return 0
  if [ "$(id -u)" != 0 ]; then
    if ! command -v sudo >/dev/null; then
      echo "Some packages are missing, and there is no sudo. As root, run: apt-get install $missing" >&2
      exit 1
    fi
    as_root=(sudo)
  fi
  echo "Installing with ${as_root[*]:+sudo }apt-get: $missing"
  local apt=("${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -q -o DPkg::Lock::Timeout=300)
  "${apt[@]}" update || echo "Could not refresh every package list. Trying with those at hand."
  # Chosen again, since fresh lists may settle an "a|b" differently.
  missing_packages "$@" | xargs "${apt[@]}" install -y --no-install-recommends
  switch_off_services $missing
}

install_python_packages() {
  if ! [ -x .venv/bin/pip ] || ! .venv/bin/python -c '' 2>/dev/null; then
    echo "Creating .venv"
    "${PYTHON:-python3}" -m venv --clear .venv
  fi
  local group list
  for group in "$@"; do
    list=scripts/deps/$group.pip
    if [ -f "$list" ] && ! cmp -s "$list" ".venv/installed-$group.pip"; then
      echo "Installing into .venv: $(entries "$list" | xargs)"
      .venv/bin/python -m pip install --quiet --disable-pip-version-check -r "$list"
      cp "$list" ".venv/installed-$group.pip"
    fi
    list=scripts/deps/$group.conda
    if [ -f "$list" ] && ! cmp -s "$list" ".venv/installed-$group.conda"; then
      .venv/bin/python packaging/conda_forge.py ".venv/conda-$group" "$list"
      cp "$list" ".venv/installed-$group.conda"
    fi
  done
}

install_system_packages "$@"
install_python_packages "$@"
