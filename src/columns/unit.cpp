#include "columns/unit.h"

#include "base/error.h"
#include "sql/copies/copy.pb.h"

namespace varve::columns {

Unit UnitOf(const catalog::pb::DataFile& entry, uint32_t number) {
  if (entry.copy_reading().empty()) return {entry, number};
  const auto reading = std::make_shared<sql::pb::CopyReading>();
  VARVE_CHECK(reading->ParseFromString(entry.copy_reading()) && std::cmp_less(number, reading->pieces_size()));
  auto& pieces = *reading->mutable_pieces();
  pieces.SwapElements(0, static_cast<int>(number));
  pieces.DeleteSubrange(1, pieces.size() - 1);
  return {reading->file(), pieces[0].row_group(), reading};
}

}  // namespace varve::columns
