#include "sql/compared_values.h"

#include <fmt/format.h>

#include "embedded/column_type.h"
#include "sql/bind/text_shape.h"
#include "sql/kernels/pipeline.h"

namespace varve::sql {

std::string TextsToCompare(const catalog::pb::Column& column, const std::string& value) {
  std::string texts = value;
  if (kernels::HasLookalikes(embedded::ParseType(column.type()))) texts += fmt::format(", {}::VARCHAR", value);
  if (embedded::TextLength::Of(column) == kBpchar) texts += fmt::format(", [{}]::VARCHAR", value);
  return texts;
}

}  // namespace varve::sql
