// Certificates with which to try TLS out.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "io/tls/tls_context.h"

namespace rangewell::launch {

// Writes a new authority's certificate to `folder`, and one certificate and key for all of `hosts`, good for
// a year. The authority's own key is not kept.
Result<io::TlsFiles> WriteCertificates(const std::filesystem::path& folder,
                                       const std::vector<std::string>& hosts);

// Where that puts them.
io::TlsFiles CertificatesIn(const std::filesystem::path& folder);

}  // namespace rangewell::launch
