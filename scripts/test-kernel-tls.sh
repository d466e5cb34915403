#!/usr/bin/env bash
# test-kernel-tls.sh KERNEL.deb: tests the kernel's TLS on a machine whose own kernel has none.
#
# It boots a Debian kernel package (`apt-get download linux-image-...-cloud-amd64`) in an emulator, and there
# runs the TLS tests, and a small pool under load. `make test-kernel-tls` installs what it needs.
set -euo pipefail
package=$(realpath "$1")
cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
root=$work/root
mkdir -p "$root"/{bin,dev,proc,tmp,modules,usr/bin}

dpkg -x "$package" "$work/kernel"
for module in cryptd crypto_simd gf128mul ghash-generic aesni-intel ctr gcm tls; do
  find "$work/kernel" -name "$module.ko*" -exec cp {} "$root/modules" \;
  order+=" $module"
done
find "$root/modules" -name "*.xz" -exec xz -d {} +
cp "$(command -v busybox)" "$root/bin"
for program in build/bin/{unit_tests,rangewell,rangewell-bench}; do
  cp "$program" "$root/bin"
  ldd "$program" | grep -o '/[^ ]*' | xargs cp -L --parents -t "$root"
done

cat > "$root/init" <<INIT
#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t proc proc /proc
mount -t devtmpfs dev /dev
ip link set lo up
rm /bin/ip
ln -s /bin/env /usr/bin/env
for module in $order; do insmod /modules/\$module.ko 2>/dev/null; done
trap 'poweroff -f' EXIT
set -ex
unit_tests --gtest_filter='*Tls*' --gtest_brief=1
grep '^TlsRxSw[[:space:]]*[1-9]' /proc/net/tls_stat
rangewell-bench storm --tokens --tls --scale 0.01 --seconds 3 --rounds 1 --json > /tmp/storm
grep -o '"failures":0,"wrong":0,"late":0,"p50_ms":[1-9]' /tmp/storm | head -n 1 | grep .

# A large object, with the kernel's records at both ends and then at the nodes only.
rangewell up --tls --dir /tmp/pool --detach
export RANGEWELL_POOL=\$(sed -n 's/.*"address": *"\([^"]*\)".*/\1/p' /tmp/pool/cluster.json)
export RANGEWELL_TLS_CA=/tmp/pool/ca.pem RANGEWELL_SHARED_MEMORY=0
head -c 20000000 /dev/urandom > /tmp/object
for kernel in 1 0; do
  export RANGEWELL_KERNEL_TLS=\$kernel
  rangewell put key-\$kernel /tmp/object
  for turn in 1 2 3; do rangewell read key-\$kernel | cmp - /tmp/object; done
done
echo "PASSED with the kernel's TLS"
INIT
chmod +x "$root/init"
(cd "$root" && find . | cpio --quiet -o -H newc) > "$work/initrd"

qemu-system-x86_64 -cpu max -smp 4 -m 8G -nographic -nic none -no-reboot -kernel "$work"/kernel/boot/vmlinuz-* \
  -initrd "$work/initrd" -append 'console=ttyS0 quiet panic=-1' </dev/null | tee "$work/log"
grep -q PASSED.with "$work/log"
