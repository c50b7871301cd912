#include "catalog/stored_places.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

namespace varve::catalog {

int PlacesOfText(std::string_view number) {
  int exponent = 0;
  if (const size_t mark = number.find_last_of("eE"); mark != std::string_view::npos) {
    if (!absl::SimpleAtoi(number.substr(mark + 1), &exponent)) return kUnknownPlaces;
    number = number.substr(0, mark);
  }
  number.remove_prefix(std::min(number.find('.'), number.size()));
  return static_cast<int>(
      std::clamp<int64_t>(std::ranges::count_if(number, absl::ascii_isdigit) - exponent, 0, kUnknownPlaces));
}

pb::Column PlacesColumnOf(const pb::Column& number) {
  pb::Column places;
  places.set_id(kFirstPlacesColumn + number.id());
  places.set_name(fmt::format("#{:x}", places.id()));
  places.set_type("INTEGER");
  if (number.has_absent_value()) places.set_absent_value(std::to_string(PlacesOfText(number.absent_value())));
  return places;
}

TableDefinition AsStored(TableDefinition table) {
  for (size_t i = 0, listed = table.columns.size(); i < listed; ++i) {
    if (table.columns[i].keeps_places()) table.columns.push_back(PlacesColumnOf(table.columns[i]));
  }
  return table;
}

bool AreAllStored(const std::vector<pb::Column>& columns) {
  return std::ranges::count_if(columns, &pb::Column::keeps_places) ==
         std::ranges::count_if(columns, IsPlacesColumn, &pb::Column::id);
}

std::vector<pb::Column> ListedColumns(std::vector<pb::Column> stored) {
  std::erase_if(stored, [](const pb::Column& column) { return IsPlacesColumn(column.id()); });
  return stored;
}

}  // namespace varve::catalog
