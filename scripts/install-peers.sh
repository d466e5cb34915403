#!/usr/bin/env bash
# Installs the systems that `make bench` compares Rangewell with. Mooncake gets a virtual environment of its
# own. If it can't be installed, the benchmark says so and leaves its column empty.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-deps.sh peers

mooncake=mooncake-transfer-engine-non-cuda==0.3.13.post1
if [ ! -e ".venv-mooncake/$mooncake" ]; then
  echo "Installing into .venv-mooncake: $mooncake"
  "${PYTHON:-python3}" -m venv .venv-mooncake
  if .venv-mooncake/bin/python -m pip install --quiet --disable-pip-version-check "$mooncake"; then
    touch ".venv-mooncake/$mooncake"
  else
    echo "Mooncake could not be installed here. Going on without it."
  fi
fi
