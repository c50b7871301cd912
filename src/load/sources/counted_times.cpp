#include "load/sources/counted_times.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <array>

namespace varve::load {
namespace {

using Kind = LeafForm::Kind;

constexpr uint32_t kPlacesOfMicroseconds = 6;
constexpr int32_t kMinute = 60;
constexpr int32_t kHour = 60 * kMinute;
constexpr int32_t kDay = 24 * kHour;
constexpr int32_t kFirstDayOfWeekZero = -10;  // From 1970, if it ends on a Sunday.
constexpr auto kWeekdays = std::to_array<std::string_view>({"SUN", "MON", "TUE", "WED", "THU", "FRI", "SAT"});
constexpr auto kMonths = std::to_array<std::string_view>(
    {"JAN", "FEB", "MAR", "APR", "MAY", "JUN", "JUL", "AUG", "SEP", "OCT", "NOV", "DEC"});

LeafForm FormOfSparkType(const std::string& type) {
  if (type.starts_with("interval year") || type == "interval month") return {Kind::kMonths};
  return type.starts_with("interval ") ? LeafForm{.kind = Kind::kDuration, .scale = kPlacesOfMicroseconds} : LeafForm();
}

std::vector<LeafForm> LeavesOf(const nlohmann::json& spark_type) {
  std::vector<LeafForm> leaves;
  for (std::vector pending = {&spark_type}; !pending.empty();) {
    const nlohmann::json& type = *pending.back();
    pending.pop_back();
    if (type.is_string()) {
      leaves.push_back(FormOfSparkType(type.get<std::string>()));
    } else if (type.contains("fields")) {
      for (size_t i = type.at("fields").size(); i > 0; --i) pending.push_back(&type.at("fields").at(i - 1).at("type"));
    } else {
      for (const char* part : {"valueType", "keyType", "elementType", "sqlType"}) {
        if (type.contains(part)) pending.push_back(&type.at(part));
      }
    }
  }
  return leaves;
}

// As in "W-SUN", where `end` names a period's last day or month.
LeafForm FormOfFrequency(std::string_view unit, std::string_view end) {
  const auto place_in = [&](const auto& names) {
    return static_cast<int32_t>(std::ranges::find(names, end) - names.begin());
  };
  if (unit == "W" && std::ranges::contains(kWeekdays, end))
    return {.kind = Kind::kPeriodOfSeconds,
            .scale = 7 * kDay,
            .origin = (kFirstDayOfWeekZero + place_in(kWeekdays)) * kDay};
  if ((unit == "Y" || unit == "A" || unit == "Q") && std::ranges::contains(kMonths, end))
    return {.kind = Kind::kPeriodOfMonths, .scale = unit == "Q" ? 3U : 12U, .origin = place_in(kMonths) - 11};
  if (unit == "M") return {.kind = Kind::kPeriodOfMonths, .scale = 1};
  const uint32_t seconds = unit == "D"                    ? kDay
                           : unit == "h" || unit == "H"   ? kHour
                           : unit == "min" || unit == "T" ? kMinute
                           : unit == "s" || unit == "S"   ? 1
                                                          : 0;
  return seconds == 0 ? LeafForm() : LeafForm{.kind = Kind::kPeriodOfSeconds, .scale = seconds};
}

}  // namespace

std::map<std::string, std::vector<LeafForm>> SparkIntervals(std::string_view schema) try {
  if (!schema.contains("\"interval ")) return {};
  const auto root = nlohmann::json::parse(schema);
  std::map<std::string, std::vector<LeafForm>> columns;
  for (const nlohmann::json& column : root.at("fields"))
    columns[column.at("name").get<std::string>()] = LeavesOf(column.at("type"));
  return columns;
} catch (const nlohmann::json::exception&) {
  return {};
}

LeafForm PandasPeriod(const std::string& note) try {
  auto frequency = nlohmann::json::parse(note).at("freq").get<std::string>();
  // A period of "2M" is still numbered by its first month.
  frequency.erase(0, frequency.find_first_not_of("0123456789"));
  return FormOfFrequency(frequency.substr(0, frequency.find('-')), frequency.substr(frequency.find('-') + 1));
} catch (const nlohmann::json::exception&) {
  return {};
}

}  // namespace varve::load
