#include "node/restart/label_control.h"

#include "node/restart/earlier_formats.h"

namespace rangewell::node {

// A drive witnesses how far each log had got, but no roll call counts it as a member of any view.
std::string EncodeLabelControl(kept::Control control) {
  if (control.has_mark()) {
    control.mutable_mark()->clear_history();
    control.mutable_mark()->clear_has_this_node();
    control.mutable_mark()->clear_ledger();
    control.mutable_mark()->clear_forgotten_up_to();
  }
  control.clear_stay();
  control.clear_leased_under();
  for (kept::Shard& shard : *control.mutable_shards()) {
    shard.clear_current();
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
