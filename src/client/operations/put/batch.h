// What the engine, PutManyOperation and the Python binding share about the objects of a PutMany.
#pragma once

#include <vector>

#include "rangewell/client.h"

namespace rangewell::client {

// The outcome of every object, if one is malformed. The pool's refusal of one object is also kInvalid.
Status MalformedObject(size_t index, const Status& why);
bool IsMalformedObject(const Status& outcome);

// Owns the objects. Their attributes may come to gigabytes, and freeing those would make calls late. So if
// they are large, that is left to a thread of its own.
struct Batch {
  Batch() = default;
  explicit Batch(std::vector<ObjectPut> given) : objects(std::move(given)) {}
  Batch(Batch&&) = default;
  ~Batch();

  std::vector<ObjectPut> objects;
};

}  // namespace rangewell::client
