#include "node/restart/label_control.h"

#include "node/restart/earlier_formats.h"

namespace rangewell::node {

// A drive witnesses how far each log had got, but no roll call counts it as a member of any view.
std::string EncodeLabelControl(kept::Control control) {
  for (kept::Shard& shard : *control.mutable_shards()) {
    shard.mutable_mark()->clear_views();
    shard.mutable_mark()->clear_history();
    shard.clear_kept_by_order();
  }
  return control.SerializeAsString();
}

kept::Control DecodeLabelControl(const std::string& stored) {
  kept::Control control;
  if (!control.ParseFromString(stored)) return {};
  ReadEarlierFormat(control);
  return control;
}

}  // namespace rangewell::node
