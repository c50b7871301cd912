#pragma once

#include <optional>
#include <set>
#include <string>
#include <utility>

#include "sql/bind/bound_query.h"

namespace varve::sql {

// While it lives, it notes the settings that a query reads as its thread binds it. A plan no longer shows them.
class SettingsRead {
 public:
  SettingsRead() : outer_(std::exchange(current_, this)) {}
  SettingsRead(const SettingsRead&) = delete;
  ~SettingsRead() { current_ = outer_; }

  static void Note(const std::string& name) {
    if (current_ != nullptr) current_->names_.insert(name);
  }
  static void NoteAll() {
    if (current_ != nullptr) current_->lists_all_ = true;
  }

  // Gives one of `names` on which the rows of a query may depend. The query was bound meanwhile, and is not optimised.
  std::optional<std::string> FindAmong(const std::set<std::string>& names, duckdb::ClientContext& connection,
                                       const BoundQuery& query) const;

 private:
  static inline thread_local SettingsRead* current_ = nullptr;

  SettingsRead* const outer_;
  std::set<std::string> names_;
  bool lists_all_ = false;
};

}  // namespace varve::sql
