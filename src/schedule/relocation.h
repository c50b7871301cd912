#pragma once

#include "schedule/messages.pb.h"

// Tells a stage's workers only what has moved. The whole lists at every move would grow with the cube of the workers.
namespace varve::schedule {

// Both list the same outputs.
pb::Relocation Difference(const exec::pb::InputLocations& before, const exec::pb::InputLocations& after);
void Apply(const pb::Relocation& relocation, exec::pb::InputLocations& locations);

}  // namespace varve::schedule
