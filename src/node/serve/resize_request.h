#pragma once

#include "node/store.h"
#include "wire/messages.pb.h"

namespace rangewell::node {

// Takes one step of a wire::Resize.
wire::Message AnswerResize(Store& store, Incarnation incarnation, const wire::Resize& resize);

}  // namespace rangewell::node
