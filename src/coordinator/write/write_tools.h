#pragma once

#include <functional>
#include <span>

#include "coordinator/services/services.h"
#include "coordinator/transaction/transaction.h"

namespace varve::coordinator {

// What one statement needs to have workers write for it.
struct WriteTools {
  const Services& services;
  std::span<const pgtypes::Parameter> parameters;
  std::function<sql::StatementContext()> new_context;  // At the transaction's snapshot of the moment.
  std::string warehouse;
  std::vector<std::string>& notices;  // The client gets them if the statement succeeds.
};

// One for each thread of the warehouse, and a few to cover the time that the store takes.
inline size_t RewritesAtOnce(const Services& services, const std::string& warehouse) {
  size_t count = 4;
  for (const auto roster = services.cluster.roster(); const placement::pb::Member& member : roster->members) {
    if (member.warehouse() == warehouse) count += member.threads();
  }
  return count;
}

// Of the table that it writes, a statement has read only the rows that `rows` may hold for.
inline void NoteReadsOfWrite(Transaction& transaction, std::vector<catalog::TableId> tables, catalog::TableId written,
                             const catalog::Predicate& rows) {
  if (std::erase(tables, written) > 0) transaction.NoteRead(written, rows);
  transaction.NoteReads(tables);
}

}  // namespace varve::coordinator
