// Makes the messages of a hostile tenant. They are well-formed, but their fields come from a few values each,
// of which some are plausible and some absurd. So they often refer to each other, as random values never
// would.
#pragma once

#include <functional>

#include "simulation.h"
#include "wire/messages.pb.h"

namespace rangewell::sim {

inline constexpr char kHostileNamespace[] = "evil";

// Gives a number from 0 to `most`. It is the dice in the simulator, and the input in a fuzzer.
using Choose = std::function<uint64_t(uint64_t most)>;

class HostileMessages {
 public:
  static constexpr int kVersions = 6;

  // What a writer would know of one object. Its bytes are all 0.
  struct Object {
    std::string key;
    Version version;
    uint64_t size = 0;
    std::string manifest;
  };

  HostileMessages(Simulation& simulation, Choose choose)
      : simulation_(simulation), choose_(std::move(choose)) {}

  static Version OwnVersion(uint64_t index);
  Object OwnObject();
  std::optional<std::pair<std::string, Version>> HonestObject();

  // The steps of a put and a remove, as an honest client would take them.
  wire::Message Write(const Object& object);
  wire::Message SmallWrites(const std::vector<Object>& objects);
  static wire::Message Seal(const Object& object);
  static wire::Message Commit(const Object& object, const std::vector<std::string>& holders);
  static wire::Message Remove(const Object& object);

  // Of any type, including those that this file has not heard of, and perhaps padded.
  wire::Message Any();

 private:
  template <typename T>
  T Pick(std::initializer_list<T> choices) {
    return choices.begin()[choose_(choices.size() - 1)];
  }
  uint64_t Number();
  std::string Address();
  Object AnyObject();
  void FillRead(const Version& version, wire::Read& read);

  Simulation& simulation_;
  const Choose choose_;
};

}  // namespace rangewell::sim
