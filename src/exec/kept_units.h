#pragma once

#include <google/protobuf/unknown_field_set.h>

#include <cstring>
#include <map>
#include <mutex>

#include "base/bounded_map.h"
#include "exec/executor.h"

namespace varve::exec {

// A trial of keeping partial aggregates on the workers, for each row group. The plan's unknown fields each hold a
// file's ID and key. The fragment is opened only if some row group is not kept.
class KeptUnits : public OpenFragment {
 public:
  KeptUnits(const google::protobuf::UnknownFieldSet& fields, std::function<std::shared_ptr<OpenFragment>()> open)
      : open_(std::move(open)) {
    for (int i = 0; i < fields.field_count(); ++i) {
      const std::string_view field = fields.field(i).length_delimited();
      uint64_t id = 0;
      std::memcpy(&id, field.data(), sizeof(id));
      keys_[id] = field;
    }
  }

  std::string Run(UnitSource& units) override {
    std::string batch;
    while (std::optional<Unit> unit = units.Next()) {
      const std::string key = KeyOf(*unit);
      auto kept = Kept().Find(key);
      if (!kept) {
        OneUnit one(std::move(unit));
        kept = std::make_shared<std::string>(Opened().Run(one));
        Kept().Insert(key, kept, kept->size() + 2 * key.size());
      }
      batch += *kept;
    }
    return batch;
  }

  void Prefetch(const Unit& unit) override {
    if (!Kept().Find(KeyOf(unit))) Opened().Prefetch(unit);
  }

 private:
  struct OneUnit : UnitSource {
    explicit OneUnit(std::optional<Unit> only) : unit(std::move(only)) {}
    std::optional<Unit> Next() override { return std::exchange(unit, std::nullopt); }
    std::optional<Unit> unit;
  };

  static BoundedMap<std::string, std::string>& Kept() {
    static BoundedMap<std::string, std::string> kept(384 << 20);
    return kept;
  }

  std::string KeyOf(const Unit& unit) const { return keys_.at(unit.file.id()) + std::to_string(unit.row_group); }

  OpenFragment& Opened() {
    std::call_once(opened_, [this] { fragment_ = open_(); });
    return *fragment_;
  }

  std::function<std::shared_ptr<OpenFragment>()> open_;
  std::map<uint64_t, std::string> keys_;
  std::once_flag opened_;
  std::shared_ptr<OpenFragment> fragment_;
};

}  // namespace varve::exec
