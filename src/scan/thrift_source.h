#pragma once

#include <parquet_types.h>
#include <thrift/protocol/TCompactProtocol.h>
#include <thrift/transport/TVirtualTransport.h>

#include <cstring>
#include <memory>
#include <stdexcept>
#include <string_view>

namespace varve::scan {

// Reads one of Parquet's structures from the front of `bytes`, and leaves the rest. Throws if it is malformed.
template <typename Structure>
Structure TakeThrift(std::string_view& bytes) {
  namespace thrift = duckdb_apache::thrift;
  struct Source : thrift::transport::TVirtualTransport<Source> {
    // NOLINTNEXTLINE(bugprone-derived-method-shadowing-base-method): how Thrift dispatches.
    uint32_t read(uint8_t* out, uint32_t size) {
      if (size > rest.size()) throw std::out_of_range("its footer is cut short");
      std::memcpy(out, rest.data(), size);
      rest.remove_prefix(size);
      return size;
    }
    std::string_view rest;
  };
  const auto source = std::make_shared<Source>();
  source->rest = bytes;
  thrift::protocol::TCompactProtocolT<Source> protocol(source);
  Structure structure;
  structure.read(&protocol);
  bytes = source->rest;
  return structure;
}

}  // namespace varve::scan
