// The options that commands of several groups have.
#pragma once

#include "cli/commands.h"
#include "cli/settings/kinds.h"

namespace rangewell::cli {

inline constexpr char kShareMemoryHelp[] =
    "Share memory with this host's clients even in a pool with a secret. Only if you trust them";

inline CLI::Option* AddSecret(CLI::App* command, std::string& file) {
  return command
      ->add_option("--secret-file", file, "The pool's secrets (default: the text of RANGEWELL_SECRET)")
      ->transform(kText);
}

inline void AddTls(CLI::App* command, const std::string& prefix, io::TlsFiles& files,
                   const std::string& purpose = "") {
  command->add_option(prefix + "-ca", files.authority, "TLS: the authorities to trust" + purpose)
      ->transform(kText);
  command->add_option(prefix + "-cert", files.certificate, "TLS: the certificate to show" + purpose)
      ->transform(kText);
  command->add_option(prefix + "-key", files.key, "TLS: that certificate's key")->transform(kText);
}

inline CLI::Option* AddShedding(CLI::App* command, auto& shedding) {
  return command
      ->add_option("--shedding", shedding,
                   "Whether full nodes give up the extra copies of older objects before any last copy")
      ->transform(kSwitch)
      ->type_name("on|off")
      ->default_str("on");
}

inline CLI::Option* AddMemory(CLI::App* command, uint64_t& memory, bool& overcommit) {
  command
      ->add_flag("--overcommit", overcommit,
                 "Take memory only as objects need it, and allow more --memory than there is")
      ->transform(kSwitch);
  return command->add_option("--memory", memory, "Memory for objects on a node, such as 512MiB or 200GB")
      ->transform(kSize)
      ->type_name("SIZE");
}

inline void AddLedger(CLI::App* command, std::string& ledger) {
  command->add_option("--ledger", ledger, "sqlite:PATH or etcd:HOST:PORT,...")->transform(kText)->required();
}

inline CLI::Option* AddPool(CLI::App* command, PoolAddress& pool, const std::string& help) {
  const auto add = [&pool](const std::vector<std::string>& lists) {
    for (const std::string& list : lists) {
      const PoolAddress more = *ParsePoolAddress(list);
      if (more.pool_id != 0 && pool.pool_id != 0 && more.pool_id != pool.pool_id)
        throw CLI::ValidationError("--pool", "it names two pools");
      pool.pool_id |= more.pool_id;
      pool.servers.insert(pool.servers.end(), more.servers.begin(), more.servers.end());
    }
  };
  return command
      ->add_option_function<std::vector<std::string>>("--pool", add,
                                                      "Meta servers, [ID@]HOST:PORT,... " + help)
      ->transform(Kind(ParsePoolAddress))
      ->default_str("");
}

inline void AddPoolId(CLI::App* command, uint64_t& id, const std::string& help) {
  command
      ->add_option_function<std::string>(
          "--pool-id", [&id](const std::string& text) { id = *ParsePoolId(text); },
          "The pool's id (" + help + ")")
      ->check(kPoolId)
      ->type_name("ID");
}

}  // namespace rangewell::cli
