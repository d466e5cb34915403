// Some of a roster's nodes, in the order of their ids. A pass over them costs nothing for the others.
#pragma once

#include <algorithm>
#include <boost/iterator/indirect_iterator.hpp>
#include <vector>

namespace rangewell::meta {

template <typename Node>
class NodeSet {
 public:
  // A change ends any pass.
  void Add(Node& node) {
    const ptrdiff_t place = PlaceOf(node);
    ids_.insert(ids_.begin() + place, node.id);
    nodes_.insert(nodes_.begin() + place, &node);
  }
  void Remove(const Node& node) {
    const ptrdiff_t place = PlaceOf(node);
    ids_.erase(ids_.begin() + place);
    nodes_.erase(nodes_.begin() + place);
  }

  auto begin() const { return boost::make_indirect_iterator(nodes_.begin()); }
  auto end() const { return boost::make_indirect_iterator(nodes_.end()); }
  const auto& ids() const { return ids_; }
  size_t size() const { return nodes_.size(); }
  // Counts round and round, so any number will do. It is not an id.
  Node& Nth(size_t number) const { return *nodes_[number % nodes_.size()]; }

 private:
  ptrdiff_t PlaceOf(const Node& node) const { return std::ranges::lower_bound(ids_, node.id) - ids_.begin(); }

  std::vector<decltype(Node::id)> ids_;
  std::vector<Node*> nodes_;
};

}  // namespace rangewell::meta
