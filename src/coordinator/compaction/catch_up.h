#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "catalog/snapshot.h"
#include "load/row_origins.h"

namespace varve::coordinator {

// What a compaction commits instead, once users have changed its inputs.
struct CaughtUp {
  std::vector<catalog::LiveFile> inputs;
  std::vector<std::vector<uint32_t>> dead;  // For each output, the positions to mask.
};

// Gives the deleted positions of a masked entry.
using ReadMask = std::function<std::vector<uint32_t>(const catalog::pb::DataFile& entry)>;

// The outputs then have exactly the live rows of the inputs. An input whose successor is anything but a larger mask is
// left out, and all its rows are masked. Empty if that would mask too many to be worth it. `origins` has one for
// each slice of the keys.
std::optional<CaughtUp> CatchUp(std::span<const catalog::LiveFile> inputs,
                                std::span<const catalog::pb::NewFile> outputs, std::span<const load::Origins> origins,
                                const catalog::FileDiff& since, const ReadMask& read_mask,
                                const load::ReadPart& read_part);

}  // namespace varve::coordinator
