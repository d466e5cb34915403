// Parses the command line, completes it from the environment and a file, and runs the command that it names.
//
// This folder has only headers, and only main.cc includes them, since CLI11 is slow to compile.
#pragma once

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <functional>
#include <map>

#include "cli/remark.h"
#include "cli/settings/kinds.h"
#include "cli/settings/settings.h"
#include "monitor/log_writer.h"

namespace rangewell::cli {

enum ExitCode { kDone = 0, kMiss = 1, kBadInput = 2, kFailure = 3 };

// Output is buffered, so a full disk may show only now.
inline Status FlushOutput() {
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return {};
  return {Code::kUnavailable, "cannot write to standard output: " + std::generic_category().message(errno)};
}

class Parser {
 public:
  Parser() {
    app_.require_subcommand(0, 1);
    app_.set_version_flag("--version", "rangewell " RANGEWELL_VERSION);
    app_.footer("Exit codes: 0 done, 1 miss, 2 bad input, 3 any other failure.");
  }

  CLI::App* Add(const std::string& group, const std::string& name, const std::string& description,
                std::function<Status()> action) {
    CLI::App* command = app_.add_subcommand(name, description)->group(group);
    command->option_defaults()->always_capture_default();
    actions_[command] = std::move(action);
    return command;
  }

  // Call it once the command has all its options. The parser sees only flags, so Configure checks their
  // needs.
  void MakeConfigurable(CLI::App* command) {
    std::vector<Need>& needs = configurable_[command];
    for (CLI::Option* option : command->get_options()) {
      if (option->get_required())
        needs.push_back({option->required(false)->description(option->get_description() + " (required)")});
      for (CLI::Option* needed : option->get_needs()) {
        option->remove_needs(needed);
        needs.push_back({needed, option});
      }
    }
    command
        ->add_option("--config", config_file_,
                     "A file of lines such as `listen = 10.0.0.1:7400` (default: RANGEWELL_CONFIG)")
        ->transform(kText);
    command->footer(
        command->get_footer() +
        "Any option may instead be in the environment (--tls-ca is RANGEWELL_TLS_CA), or else in the "
        "--config file.");
  }

  int Run(int argc, char** argv) {
    // Not by CLI11's envname, which for each command that was not chosen would overwrite the chosen one's
    // flag.
    config_file_ = FromEnvironment("RANGEWELL_CONFIG");
    try {
      app_.parse(argc, argv);
    } catch (const CLI::ParseError& error) {
      return app_.exit(error) != 0 ? kBadInput : FlushOutput().ok() ? kDone : kFailure;
    }
    if (app_.get_subcommands().empty()) {
      Remark("{}", app_.help());
      return kBadInput;
    }
    CLI::App* command = app_.get_subcommands().front();
    // The parser takes [a,b] for a list, which would give a tenant named [*] a token for every namespace.
    const auto in_brackets = [](std::string_view word) {
      return word.starts_with('[') && word.ends_with(']');
    };
    if (command->get_name() == "token" && std::any_of(argv + 1, argv + argc, in_brackets)) {
      Remark("rangewell: a token cannot be made for a namespace in square brackets\n");
      return kBadInput;
    }
    if (const std::string& name = command->get_name();
        name == "node" || name == "meta" || name == "custodian")
      monitor::DecoupleStandardError();
    Status status = configurable_.contains(command) ? Configure(*command) : Status();
    if (status.ok()) status = actions_.at(command)();
    if (status.ok()) status = FlushOutput();
    if (status.ok()) return kDone;
    Remark("rangewell: {}\n", status.ToString());
    return status.code() == Code::kMiss ? kMiss : status.code() == Code::kInvalid ? kBadInput : kFailure;
  }

 private:
  struct Need {
    const CLI::Option* option = nullptr;
    const CLI::Option* by = nullptr;  // Or else by the command itself.
  };

  // Gives the options that the command line left out their values from the environment and the file.
  Status Configure(CLI::App& command) {
    std::vector<std::string> names;
    for (const CLI::Option* option : command.get_options()) names.push_back(option->get_single_name());
    std::erase_if(names, [](const std::string& name) { return name == "help" || name == "config"; });
    const auto settings = GatherSettings(names, config_file_);
    if (!settings.ok()) return settings.status();
    for (const auto& [name, setting] : *settings) {
      CLI::Option* option = command.get_option("--" + name);
      try {
        if (option->empty()) option->add_result(setting.value)->run_callback();
      } catch (const CLI::Error& error) {
        if (Unwrapped(setting.value).empty())
          return {Code::kInvalid, setting.origin + ": " + name + " has no value"};
        return {Code::kInvalid, setting.origin + ": " + error.what()};
      }
    }
    // Only a warning: an orchestrator may add variables of its own with our prefix.
    names.insert(names.end(), {"config", "secret", "secret-file", "pool", "pool-id", "shared-memory", "token",
                               "token-file"});
    if (const auto unknown = VariablesOtherThan(names); !unknown.empty()) {
      spdlog::warn("`rangewell {}` has no setting for {}", command.get_name(), fmt::join(unknown, ", "));
    }
    for (const auto& [option, by] : configurable_.at(&command)) {
      if (!option->empty()) continue;
      if (by == nullptr) return {Code::kInvalid, option->get_name() + " is required; see --help"};
      if (!by->empty()) return {Code::kInvalid, by->get_name() + " requires " + option->get_name()};
    }
    return {};
  }

  CLI::App app_{"A shared memory pool with verified ranged reads, for LLM serving.", "rangewell"};
  std::map<const CLI::App*, std::function<Status()>> actions_;
  std::map<const CLI::App*, std::vector<Need>> configurable_;
  std::string config_file_;
};

}  // namespace rangewell::cli
