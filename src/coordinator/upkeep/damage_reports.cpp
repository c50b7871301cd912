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
  const bool is_damage = IsDamage(error);
  if (error.cause() != Cause::kDataFile || (!is_damage && error.code() != sqlstate::kIoError)) return;
  const auto note_if_named = [&](catalog::PartId part, const catalog::pb::DataFile& object) {
    if (object.id() != error.object()) return;
    const std::lock_guard lock(mutex_);
    if (!is_damage) {
      suspected_[part] = object;
    } else if (damaged_.insert(part).second) {
      spdlog::warn("a derived file will be built again: {}", error.what());
    }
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

// A read of an object that was cut short fails with the same code as one that the store refuses.
void DamageReports::CheckSuspected() {
  std::unique_lock lock(mutex_);
  const auto suspected = std::exchange(suspected_, {});
  lock.unlock();
  for (const auto& [part, object] : suspected) {
    const std::string key = catalog::DataKey(object.id());
    const std::vector<store::ObjectInfo> listed = store_.List(key, "", 1);
    if (!listed.empty() && listed[0].key == key && listed[0].bytes == object.bytes()) continue;
    spdlog::warn("a derived file will be built again: {} is not whole in the store", key);
    const std::lock_guard again(mutex_);
    damaged_.insert(part);
  }
}

void DamageReports::DropParts(const Cancellation& cancel) {
  CheckSuspected();
  catalog::pb::DerivedChange change;
  {
    const std::lock_guard lock(mutex_);
    for (const catalog::PartId part : std::exchange(damaged_, {})) change.add_drop_parts(part);
  }
  CommitDerived(meta_, std::move(change), cancel);
}

}  // namespace varve::coordinator
