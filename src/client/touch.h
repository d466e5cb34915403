// Tells the owners of a chain's keys that its objects are in use, though nobody has read them.
#pragma once

#include <string>
#include <vector>

#include "client/router.h"

namespace rangewell::client {

// `chain` has qualified keys, each of which is useless without those before it. It costs a message for each
// owner, and nothing waits for the answers: a touch that is lost only lets an object be evicted sooner.
void SendTouches(Router& router, std::vector<std::string> chain);

}  // namespace rangewell::client
