#pragma once

#include "exec/kernels/batches/kept.h"
#include "exec/kernels/joins/indexed_table.h"

// What a row group's keys find in a hashed table is kept, so that later queries need not hash them. These are
// IndexedTable's entry_rows and partner_rows.
namespace varve::exec::kernels {

std::shared_ptr<const EntryRows> RowsOfEntries(Kept& kept, const std::shared_ptr<const KeyIndex>& index,
                                               const columns::Column& dictionary, const UnitOrigin& origin,
                                               uint32_t column_id, size_t rows);
std::optional<columns::Column> RowsOfPartners(Kept& kept, const std::shared_ptr<const KeyIndex>& index,
                                              const UnitKey& key, size_t rows);

}  // namespace varve::exec::kernels
