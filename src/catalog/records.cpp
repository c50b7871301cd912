#include "catalog/records.h"

#include <boost/endian/conversion.hpp>

#include "base/error.h"
#include "base/hash.h"

namespace varve::catalog {
namespace {

constexpr unsigned char kFormat = 1;
constexpr size_t kNumberBytes = 8;

void AppendNumber(std::string& bytes, uint64_t number) {
  bytes.resize(bytes.size() + kNumberBytes);
  boost::endian::store_little_u64(reinterpret_cast<unsigned char*>(&bytes[bytes.size() - kNumberBytes]), number);
}

uint64_t NumberAt(std::string_view bytes, size_t offset) {
  return boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(&bytes[offset]));
}

void Require(bool intact) {
  if (!intact) throw Error(sqlstate::kCorrupt, "the catalog checkpoint is damaged");
}

}  // namespace

RecordWriter::RecordWriter() : bytes_(1, kFormat) {}

void RecordWriter::Write(const google::protobuf::MessageLite& record) {
  AppendNumber(bytes_, record.ByteSizeLong());
  VARVE_CHECK(record.AppendToString(&bytes_));
}

std::string RecordWriter::Finish() && {
  AppendNumber(bytes_, HashBytes(bytes_));
  return std::move(bytes_);
}

RecordReader::RecordReader(std::string_view bytes) {
  Require(bytes.size() > kNumberBytes);
  const auto format = static_cast<unsigned char>(bytes[0]);
  if (format > kFormat) {
    throw Error(sqlstate::kNotSupported, "the catalog checkpoint has format {}, which needs a newer Varve", format);
  }
  const std::string_view body = bytes.substr(0, bytes.size() - kNumberBytes);
  Require(HashBytes(body) == NumberAt(bytes, body.size()));
  rest_ = body.substr(1);
}

void RecordReader::Read(google::protobuf::MessageLite& record) {
  Require(rest_.size() >= kNumberBytes);
  const uint64_t size = NumberAt(rest_, 0);
  rest_.remove_prefix(kNumberBytes);
  Require(size <= rest_.size() && record.ParseFromString(rest_.substr(0, size)));
  rest_.remove_prefix(size);
}

}  // namespace varve::catalog
