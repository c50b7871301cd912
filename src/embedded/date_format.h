#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace duckdb {
struct StrpTimeFormat;
}

namespace varve::embedded {

// A stated way to write dates or timestamps, such as %d/%m/%Y. Thread-safe.
class DateFormat {
 public:
  // Throws 22023 unless it is a format of strptime that holds a year.
  explicit DateFormat(const std::string& format);

  // The same date and time in ISO 8601, with an offset if the format has one. Empty if `text` is not in the format.
  std::optional<std::string> ToIso(std::string_view text) const;

 private:
  std::shared_ptr<duckdb::StrpTimeFormat> format_;
  bool has_offset_ = false;
};

}  // namespace varve::embedded
