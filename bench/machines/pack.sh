#!/usr/bin/env bash
# pack.sh FOLDER: gathers all that another machine of the same distribution needs, from a built checkout.
set -euo pipefail
kit=$(realpath -m "${1:?usage: pack.sh FOLDER}")
cd "$(dirname "$0")/../.."

mkdir -p "$kit"/{bin,lib,python}
for program in build/bin/rangewell build/bin/rangewell-bench $(command -v etcd nft ss); do
  strip -o "$kit/bin/${program##*/}" "$program"
done
cp -rL build/python/rangewell "$kit/python"
cp bench/machines/{start.sh,power_cut.py,processors.py,reads.py,time_table.py,one_of_many.py,watch.py} "$kit/bin"
ldd "$kit"/bin/{rangewell*,nft,ss} "$kit"/python/rangewell/_native*.so | awk '/=> \//{print $3}' | sort -u |
  grep -Ev '/lib(c|m|gcc_s|stdc\+\+)\.so' | xargs cp -L -t "$kit/lib"

cat > "$kit/activate" <<'END'
kit=$(realpath "$(dirname "${BASH_SOURCE[0]}")")
export PATH=$kit/bin:$PATH LD_LIBRARY_PATH=$kit/lib PYTHONPATH=$kit/python
END
