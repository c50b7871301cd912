#pragma once

#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "pgtypes/bytes.h"

namespace varve::pgtypes {

// Some rows of one column as the protocol writes them, one after the other, before they are put into messages.
struct Cells {
  // What may be read past the last cell, and written past the end of a copy.
  static constexpr size_t kSlack = 32;

  // The cell is what has been appended to `bytes`.
  void EndCell(bool is_null) {
    if (bytes.size() > INT32_MAX) throw Error(sqlstate::kLimitExceeded, "a row of more than 2 GB cannot be sent");
    nulls[rows] = is_null ? 1 : 0;
    starts[++rows] = bytes.size();
  }
  // Call it after the last cell.
  void AddSlack() { bytes.append(kSlack, '\0'); }
  void Reset(size_t most_rows) {
    bytes.clear();
    starts.resize(most_rows + 1);
    nulls.resize(most_rows);
    rows = 0;
  }

  std::string_view operator[](size_t row) const { return {bytes.data() + starts[row], starts[row + 1] - starts[row]}; }

  std::string bytes;
  std::vector<uint32_t> starts;  // And the end. A NULL is empty.
  std::vector<uint8_t> nulls;
  size_t rows = 0;
};

template <std::integral T>
char* WriteInt(char* to, T value) {
  value = std::byteswap(value);
  std::memcpy(to, &value, sizeof value);
  return to + sizeof value;
}

// Most cells are short, and copying a fixed size takes no call. Both ends need the slack.
inline char* CopyCell(std::string_view cell, char* to) {
  cell.size() <= Cells::kSlack ? std::memcpy(to, cell.data(), Cells::kSlack)
                               : std::memcpy(to, cell.data(), cell.size());
  return to + cell.size();
}

// Appends a message for each of the first `rows`. `write(row, to)` gives the end of its body, which takes at most
// `extra` bytes besides its cells.
void AppendRowMessages(std::string& out, char type, std::span<const Cells> columns, size_t rows, size_t extra,
                       const auto& write) {
  size_t most = rows * (1 + sizeof(int32_t) + extra) + Cells::kSlack;
  for (const Cells& column : columns) most += column.starts[rows];
  if (most > INT32_MAX) throw Error(sqlstate::kLimitExceeded, "a row of more than 2 GB cannot be sent");
  const size_t start = out.size();
  out.resize_and_overwrite(start + most, [&](char* all, size_t) {
    char* to = all + start;
    for (size_t row = 0; row < rows; ++row) {
      *to++ = type;
      char* const end = write(row, to + sizeof(int32_t));
      WriteInt<int32_t>(to, end - to);
      to = end;
    }
    return to - all;
  });
}

// Messages of that type whose bodies are those of DataRow, as binary COPY's are too.
inline void AppendSizedRows(std::string& out, char type, std::span<const Cells> columns, size_t rows) {
  const size_t extra = sizeof(int16_t) + columns.size() * sizeof(int32_t);
  AppendRowMessages(out, type, columns, rows, extra, [columns](size_t row, char* to) {
    to = WriteInt<int16_t>(to, columns.size());
    for (const Cells& column : columns) {
      const std::string_view cell = column[row];
      to = CopyCell(cell, WriteInt<int32_t>(to, column.nulls[row] != 0 ? kNullLength : cell.size()));
    }
    return to;
  });
}

}  // namespace varve::pgtypes
