#include "columns/layout.h"

#include <cstring>

#include "cache/packing.h"

namespace varve::columns {
namespace {

constexpr size_t kAlignment = 16;

static_assert(std::has_unique_object_representations_v<Header> && std::has_unique_object_representations_v<Zone>);

}  // namespace

Layout::Layout(const Header& header) : total(0) {
  const auto place = [this](size_t bytes) {
    return std::exchange(total, total + (bytes + kAlignment - 1) / kAlignment * kAlignment);
  };
  const size_t rows = header.rows;
  if (header.encoding != Encoding::kPlain && header.width != 0) zone_count = (rows + kZoneRows - 1) / kZoneRows;
  place(sizeof header);
  zones = place(zone_count * sizeof(Zone));
  validity = place(header.nulls == 0 ? 0 : (rows + 63) / 64 * sizeof(uint64_t));
  run_ends = place(header.runs * sizeof(uint32_t));
  string_offsets = place(header.strings == 0 ? 0 : (header.strings + size_t{1}) * sizeof(uint32_t));
  string_bytes = place(header.string_bytes);
  data = place((header.is_sparse != 0 ? rows - header.nulls : header.runs == 0 ? rows : header.runs) * header.width);
  place(kSlackBytes + sizeof(cache::EntryArrays));
}

Entry::Entry(const Header& header) : layout(header), bytes_(layout.total, '\0') {
  std::memcpy(bytes_.data(), &header, sizeof header);
  const uint8_t plain_kind = header.width == sizeof(double) ? cache::kDoubles : 0;
  // Zones pack best as halves of their numbers, most of which are zero.
  const cache::EntryArrays arrays = {{
      {layout.zones, 0},
      {layout.validity, sizeof(uint32_t)},
      {layout.run_ends, 1},
      {layout.string_bytes, sizeof(uint32_t)},
      {layout.data, 0},
      {layout.total - kSlackBytes - sizeof arrays, header.encoding == Encoding::kPlain ? plain_kind : header.width},
  }};
  std::memcpy(&bytes_[layout.total - sizeof arrays], &arrays, sizeof arrays);
}

std::optional<Header> HeaderOf(std::string_view entry) {
  Header header;
  if (entry.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, entry.data(), sizeof header);
  return Layout(header).total == entry.size() ? std::optional(header) : std::nullopt;
}

std::optional<Column> View(cache::Chunk entry) {
  const std::optional<Header> found = HeaderOf(entry.bytes);
  if (!found) return std::nullopt;
  const Header& header = *found;
  const char* start = entry.bytes.data();
  const Layout layout(header);
  return Column{
      .encoding = header.encoding,
      .width = header.width,
      .rows = header.rows,
      .nulls = header.nulls,
      .data = start + layout.data,
      .run_ends = {reinterpret_cast<const uint32_t*>(start + layout.run_ends), header.runs},
      .validity = header.nulls == 0 ? nullptr : reinterpret_cast<const uint64_t*>(start + layout.validity),
      .base = header.base,
      .step = header.step,
      .max_code = header.max_code,
      .strings = {header.strings, reinterpret_cast<const uint32_t*>(start + layout.string_offsets),
                  start + layout.string_bytes},
      .zones = {reinterpret_cast<const Zone*>(start + layout.zones), layout.zone_count},
      .owner = std::move(entry.owner),
  };
}

}  // namespace varve::columns
