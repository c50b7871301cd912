// ICU's own time-zone rules are only as new as its release. This puts those of tools/zone_rules.py before them.

#include <unicode/udata.h>
#include <unicode/utypes.h>

#include <array>
#include <cstdint>
#include <string>

namespace duckdb {
namespace {

alignas(16) const unsigned char kRules[] = {
#include "zone_rules.inc"
};

// A package in ICU's format "ToCP", a table of pointers.
struct Package {
  uint16_t header_bytes = 32;
  std::array<uint8_t, 2> magic = {0xda, 0x27};
  UDataInfo info = {
      sizeof(UDataInfo), 0, U_IS_BIG_ENDIAN, U_CHARSET_FAMILY, U_SIZEOF_UCHAR, 0, {'T', 'o', 'C', 'P'}, {1}, {}};
  std::array<uint8_t, 8> padding = {};
  uint32_t entries = 1;
  uint32_t reserved = 0;
  const char* name = U_ICUDATA_NAME "/zoneinfo64.res";
  const void* data = kRules;
};

// From `since` on, the zone calls that offset by this abbreviation. A zone's rows are in the order of time.
struct Abbreviation {
  const char* zone;
  int32_t seconds_east;
  int64_t since;
  const char* text;
};

const Abbreviation kAbbreviations[] = {
#include "zone_abbreviations.inc"
};

}  // namespace

// The instant is in seconds since 1970. Null if the zone has not had that offset by then.
const char* ZoneAbbreviation(const std::string& zone, int32_t seconds_east, int64_t instant) {
  const char* latest = nullptr;
  for (const Abbreviation& row : kAbbreviations) {
    if (row.seconds_east == seconds_east && row.since <= instant && zone == row.zone) latest = row.text;
  }
  return latest;
}

// Must come before anything uses ICU's data.
UErrorCode UseZoneRules() {
  static const Package package;
  UErrorCode status = U_ZERO_ERROR;
  udata_setCommonData(&package, &status);
  return status;
}

}  // namespace duckdb
