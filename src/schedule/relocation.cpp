#include "schedule/relocation.h"

#include <map>

namespace varve::schedule {
namespace {

using Holder = exec::pb::InputLocations::Holder;

// A list of holders that has each once.
class HolderList {
 public:
  explicit HolderList(google::protobuf::RepeatedPtrField<Holder>& holders) : holders_(holders) {
    for (const Holder& holder : holders) positions_.try_emplace(holder.worker(), positions_.size());
  }

  uint32_t PositionOf(const Holder& holder) {
    const auto [position, is_new] = positions_.try_emplace(holder.worker(), positions_.size());
    if (is_new) *holders_.Add() = holder;
    return position->second;
  }

 private:
  google::protobuf::RepeatedPtrField<Holder>& holders_;
  std::map<uint64_t, uint32_t> positions_;
};

}  // namespace

pb::Relocation Difference(const exec::pb::InputLocations& before, const exec::pb::InputLocations& after) {
  pb::Relocation relocation;
  HolderList holders(*relocation.mutable_holders());
  for (int input = 0; input < after.inputs_size(); ++input) {
    const auto& outputs = after.inputs(input);
    for (int output = 0; output < std::min(outputs.ids_size(), before.inputs(input).ids_size()); ++output) {
      if (outputs.ids(output) == before.inputs(input).ids(output)) continue;
      pb::Relocation::Move& move = *relocation.add_moves();
      move.set_input(input);
      move.set_output(output);
      move.set_id(outputs.ids(output));
      move.set_holder(holders.PositionOf(after.holders(static_cast<int>(outputs.holders(output)))));
    }
  }
  return relocation;
}

void Apply(const pb::Relocation& relocation, exec::pb::InputLocations& locations) {
  HolderList holders(*locations.mutable_holders());
  for (const pb::Relocation::Move& move : relocation.moves()) {
    auto& outputs = locations.mutable_inputs()->at(static_cast<int>(move.input()));
    const auto output = static_cast<int>(move.output());
    outputs.mutable_ids()->at(output) = move.id();
    outputs.mutable_holders()->at(output) =
        holders.PositionOf(relocation.holders().at(static_cast<int>(move.holder())));
  }
}

}  // namespace varve::schedule
