#include "coordinator/session/repeated_changes.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/hash.h"
#include "base/text.h"
#include "catalog/names.h"
#include "coordinator/transaction/operations.h"
#include "coordinator/write/stand_ins.h"
#include "coordinator/write/writes.h"

namespace varve::coordinator {
namespace {

using catalog::pb::Operation;
using Fates = std::map<std::string, RepeatedChange>;

bool IsOnTemporaryTable(const Operation& operation) {
  return catalog::IsTemporary(operation.table().schema()) && !operation.table().name().empty();
}

// Both names of a renamed table share a fate, and a clone of changes that are discarded would lack them.
void SpreadFates(const Transaction& transaction, Fates& fates) {
  for (bool spread = true; std::exchange(spread, false);) {
    const auto raise = [&](RepeatedChange& fate, RepeatedChange to) {
      spread |= fate < to;
      fate = std::max(fate, to);
    };
    for (const Operation& operation : transaction.operations()) {
      if (!IsOnTemporaryTable(operation)) continue;
      RepeatedChange& fate = fates.at(Lowercase(operation.table().name()));
      if (operation.has_rename()) {
        RepeatedChange& other = fates.at(Lowercase(operation.rename().name()));
        raise(fate, other);
        raise(other, fate);
      } else if (operation.has_clone() && !operation.clone().has_version()) {
        const auto& source = operation.clone().source();
        const auto of_source = fates.find(Lowercase(source.name()));
        const bool is_kept = catalog::IsTemporary(source.schema()) &&
                             (of_source == fates.end() || of_source->second == RepeatedChange::kKept);
        if (!is_kept) raise(fate, RepeatedChange::kDoubtful);
      }
    }
  }
}

}  // namespace

// hash() alone takes a HUGEINT's 0 for -1, and [] for NULL. A sort key only takes equal values for each other.
std::string QueryOfHash(const catalog::TableDefinition& table) {
  const auto quoted = [](const std::string& name) {
    return fmt::format("\"{}\"", absl::StrReplaceAll(name, {{"\"", "\"\""}}));
  };
  std::vector<std::string> terms;
  for (const catalog::pb::Column& column : table.columns) {
    const std::string name = quoted(column.name());
    terms.push_back(column.type().contains("INTERVAL") ? name + "::VARCHAR"
                                                       : fmt::format("create_sort_key({}, 'ASC NULLS LAST')", name));
    if (column.type() == "DOUBLE" || column.type() == "FLOAT") terms.push_back(fmt::format("signbit({})", name));
  }
  return fmt::format("SELECT sum(hash({})) FROM {}.{}", fmt::join(terms, ", "), catalog::kTemporarySchema,
                     quoted(table.name.name));
}

std::optional<uint64_t> HashBoundsOf(const Transaction& transaction, const std::string& name) {
  const auto does_more_than_add = [&](const Operation& operation) {
    const std::string& on = operation.has_rename() ? operation.rename().name() : operation.table().name();
    return IsOnTemporaryTable(operation) && Lowercase(on) == Lowercase(name) && operation.table().id() == 0 &&
           !operation.has_create_table() && !operation.has_append();
  };
  if (std::ranges::any_of(transaction.operations(), does_more_than_add)) return std::nullopt;
  const auto table = transaction.Find({catalog::kTemporarySchema, name});
  std::string bounds;
  for (const catalog::pb::Column& column : table->definition().columns) {
    const catalog::pb::ColumnStats stats = table->Summarize(column.id());
    bounds += fmt::format("{}:{}:", HashBytes(stats.min()), HashBytes(stats.max()));
  }
  return HashBytes(bounds);
}

void RestageTemporaryChanges(Transaction& transaction, TemporaryLineage& lineage, Fates& fates) {
  const Fates own = fates;
  SpreadFates(transaction, fates);
  const auto find = [&](const std::string& name) { return transaction.Find({catalog::kTemporarySchema, name}); };
  std::map<std::string, std::string> remaining;  // With their spelling.
  for (auto& [name, fate] : fates) {
    const auto table = find(name);
    if (!table) continue;
    remaining[name] = table->definition().name.name;
    // It lacks changes that cannot be made without making another table's again.
    if (fate == RepeatedChange::kPresent && own.at(name) != fate) fate = RepeatedChange::kDoubtful;
  }
  std::vector<Operation> kept;
  std::ranges::copy_if(transaction.operations(), std::back_inserter(kept), [&](const Operation& operation) {
    return IsOnTemporaryTable(operation) && fates.at(Lowercase(operation.table().name())) == RepeatedChange::kKept;
  });
  const auto lasts = [&](const Operation& operation) {
    return operation.table().id() != 0 ||
           remaining.contains(Lowercase(operation.has_rename() ? operation.rename().name() : operation.table().name()));
  };
  transaction.Rebase(transaction.base());
  if (std::ranges::any_of(kept, lasts)) {
    StageTemporarySchema(transaction, {catalog::kTemporarySchema, ""});
    transaction.Stage(std::move(kept));
  }

  TemporaryLineage::Staged staged = lineage.staged();
  for (const auto& [name, fate] : fates) {
    staged.tables.at(name).is_doubtful = fate == RepeatedChange::kDoubtful;
    if (fate == RepeatedChange::kPresent) staged.tables.erase(name);
    if (fate != RepeatedChange::kDoubtful) continue;
    if (remaining.contains(name)) {
      StageStandIn(transaction, remaining.at(name), /*replaces=*/true);
    } else if (const auto dropped = find(name)) {
      transaction.Stage({Drop(dropped->definition())});
    }
  }
  lineage.RollBackTo(std::move(staged));
}

}  // namespace varve::coordinator
