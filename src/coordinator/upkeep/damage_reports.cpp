#include "coordinator/upkeep/damage_reports.h"

#include <spdlog/spdlog.h>

#include "base/cause.h"
#include "catalog/files/masked_file.h"
#include "coordinator/upkeep/visit.h"

namespace varve::coordinator {

bool IsDamage(const Error& error) {
  return error.cause() == Cause::kDataFile &&
         (error.code() == sqlstate::kMissingFile || error.code().starts_with("XX"));
}

void DamageReports::Note(const Error& error) {
  if (!IsDamage(error)) return;
  const auto note_if_named = [&](catalog::PartId part, const catalog::pb::DataFile& object) {
    if (object.id() != error.object()) return;
    const std::lock_guard lock(mutex_);
    if (damaged_.insert(part).second) spdlog::warn("a derived file will be built again: {}", error.what());
  };
  for (const auto registry = meta_.PinDerived(); const auto& set : registry->sets() | std::views::values) {
    for (const auto& [id, part] : set->parts) {
      for (const catalog::pb::NewFile& file : part->stored.files()) {
        note_if_named(id, catalog::Unmasked(file.file()));
        if (file.file().has_mask()) note_if_named(id, catalog::MaskObject(file.file()));
      }
      for (const catalog::pb::DataFile& attachment : part->stored.attachments()) note_if_named(id, attachment);
    }
  }
}

void DamageReports::DropParts(const Cancellation& cancel) {
  catalog::pb::DerivedChange change;
  {
    const std::lock_guard lock(mutex_);
    for (const catalog::PartId part : std::exchange(damaged_, {})) change.add_drop_parts(part);
  }
  CommitDerived(meta_, std::move(change), cancel);
}

}  // namespace varve::coordinator
