#!/usr/bin/env bash
# style.sh check|fix: clang-format for C++ and protobuf, ruff for Python.
set -euo pipefail
cd "$(dirname "$0")/.."

# Releases of clang-format disagree, so prefer the one that CI uses.
clang_format=$(command -v clang-format-14 || command -v clang-format)
sources() { git ls-files -z --cached --others --exclude-standard '*.h' '*.cc' '*.proto'; }

if [ "$1" = fix ]; then
  sources | xargs -0 -P "$(nproc)" -n 16 "$clang_format" -i
  .venv/bin/ruff format --quiet
  .venv/bin/ruff check --quiet --fix
else
  sources | xargs -0 -P "$(nproc)" -n 16 "$clang_format" --dry-run --Werror
  .venv/bin/ruff format --check
  .venv/bin/ruff check
  .venv/bin/mypy --cache-dir build/mypy-cache
fi
