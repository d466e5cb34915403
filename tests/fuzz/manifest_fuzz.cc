// Manifests come from any writer or node. One that parses has a checksum for every part, and is canonical.
// Keys and versions are parsed here too.
#include "base/ids.h"
#include "base/limits.h"
#include "base/manifest.h"
#include "fuzzing.h"

namespace rangewell::fuzz {

void Fuzz(Input input) {
  const std::string bytes(input.Rest());
  if (const auto version = Version::Parse(bytes)) RW_CHECK(Version::Parse(version->ToString()) == version);
  if (const auto key = QualifiedKey("space", bytes); key.ok()) RW_CHECK(IsQualifiedKey(*key));
  RW_CHECK(HostOf(bytes).size() <= bytes.size());

  const Manifest::Ptr manifest = Manifest::Parse(bytes);
  if (!manifest) return;
  RW_CHECK(manifest->size() <= kMaxObjectBytes && manifest->attributes().size() <= kMaxAttributeBytes);
  std::vector<uint32_t> checksums;
  for (size_t part = 0; part < manifest->parts().count(); ++part)
    checksums.push_back(manifest->checksum(part));
  RW_CHECK(Manifest::Make(manifest->size(), checksums, manifest->attributes())->bytes() == bytes);
}

}  // namespace rangewell::fuzz
