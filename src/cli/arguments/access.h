// The arguments of the commands that make secrets, tokens and certificates.
#pragma once

#include "cli/arguments/parser.h"
#include "cli/arguments/shared_options.h"

namespace rangewell::cli {

class AccessArguments {
 public:
  explicit AccessArguments(Parser& parser) {
    const std::string group = "Access";
    const std::string output_help = "A file, which only you can read. - is standard output";

    parser
        .Add(group, "secret", "Make a secret for a pool's servers",
             [this] { return MakeSecret(token_.output); })
        ->add_option("-o,--output", token_.output, output_help);

    CLI::App* token =
        parser.Add(group, "token", "Make a token for clients", [this] { return MakeToken(token_); });
    token->add_option("NAMESPACE", token_.name_spaces, "Those that it opens. '*' is all")
        ->required()
        ->default_str("");
    token
        ->add_option(
            "--allow", token_.right,
            "Each includes the last. watch sees only figures, and admin may also drain nodes and set quotas")
        ->transform(kText)
        ->check(CLI::IsMember({"watch", "read", "write", "admin"}));
    token->add_option("--name", token_.name, "By which it can be revoked (default: random)")
        ->transform(kText);
    AddSecret(token, token_.secret_file)->envname("RANGEWELL_SECRET_FILE");
    token->add_option("-o,--output", token_.output, output_help);

    CLI::App* certs = parser.Add(group, "certs", "Make certificates with which to try TLS",
                                 [this] { return MakeCertificates(dir_, hosts_, replace_); });
    certs->add_option("DIR", dir_, "Where to write ca.pem, cert.pem and key.pem")->required();
    certs->add_option("HOST", hosts_, "Every name or IP address by which a server is reached")
        ->transform(kText);
    certs->add_flag("--replace", replace_, "Overwrite those files if they exist");
  }

 private:
  TokenCommand token_;
  std::string dir_;
  std::vector<std::string> hosts_ = {"127.0.0.1", "localhost"};
  bool replace_ = false;
};

}  // namespace rangewell::cli
