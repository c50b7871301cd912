#pragma once

#include <unicode/timezone.h>

#include <cstdint>
#include <memory>
#include <string>

// Java's old calendar, in which Spark wrote dates and times, is Julian before 15 October 1582.
namespace varve::load {

// The day that has the same year, month and day in the Gregorian calendar. Both count from 1970.
int64_t JulianToGregorian(int64_t days);

// The same for instants, which keep their local date and time in the writer's zone. Before 1900 the old calendar gives
// a zone today's standard offset, where it really had its mean solar time.
class JulianInstants {
 public:
  explicit JulianInstants(std::string zone) : name_(std::move(zone)) {}

  // Throws 22P04 if the zone is needed and unknown.
  int64_t ToGregorian(int64_t micros);

 private:
  const std::string name_;
  std::unique_ptr<icu::TimeZone> zone_;
};

}  // namespace varve::load
