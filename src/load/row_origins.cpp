#include "load/row_origins.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/error.h"

namespace varve::load {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

void RowOrigins::Add(std::span<const int64_t> origins) {
  for (const int64_t origin : origins) {
    if (origin != end_) {
      EndRun();
      begin_ = origin;
    }
    end_ = origin + 1;
  }
}

void RowOrigins::EndRun() {
  std::array<uint8_t, 20> run{};
  const uint64_t distance = WireFormatLite::ZigZagEncode64(begin_ - std::exchange(last_end_, end_));
  uint8_t* end = CodedOutputStream::WriteVarint64ToArray(distance, run.data());
  end = CodedOutputStream::WriteVarint64ToArray(end_ - begin_, end);
  recorded_.end.append(reinterpret_cast<const char*>(run.data()), end - run.data());
  if (recorded_.end.size() >= part_bytes_) EndPart();
}

void RowOrigins::EndPart() {
  recorded_.parts.push_back(store_(recorded_.end));
  recorded_.end.clear();
}

Origins RowOrigins::Finish() && {
  EndRun();
  if (recorded_.end.size() > part_bytes_ / 16) EndPart();
  return std::move(recorded_);
}

std::vector<uint64_t> FollowRows(std::span<const Origins> origins, std::span<const uint64_t> rows,
                                 const ReadPart& read_part) {
  if (rows.empty()) return {};
  std::vector<uint64_t> moved;
  uint64_t place = 0;
  const auto follow = [&](std::string_view runs, uint64_t& end) {
    CodedInputStream in(reinterpret_cast<const uint8_t*>(runs.data()), static_cast<int>(runs.size()));
    for (uint64_t distance = 0, length = 0; in.ReadVarint64(&distance) && in.ReadVarint64(&length); place += length) {
      const uint64_t begin = end + WireFormatLite::ZigZagDecode64(distance);
      end = begin + length;
      for (auto row = std::ranges::lower_bound(rows, begin); row != rows.end() && *row < end; ++row) {
        moved.push_back(place + *row - begin);
      }
    }
  };
  for (const Origins& of_sort : origins) {
    uint64_t end = 0;
    for (const catalog::pb::DataFile& part : of_sort.parts) follow(read_part(part), end);
    follow(of_sort.end, end);
  }
  if (moved.size() != rows.size())
    throw Error(sqlstate::kInternal, "internal error: a sort has lost track of its rows");
  return moved;
}

}  // namespace varve::load
