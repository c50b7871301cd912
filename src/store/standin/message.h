#pragma once

#include <boost/beast/http/fields.hpp>
#include <boost/beast/http/message.hpp>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

#include "base/files.h"
#include "store/object_store.h"
#include "store/standin/staged_file.h"

namespace varve::store::standin {

inline constexpr size_t kMaxKeyBytes = 1024;

enum class Operation {
  kGet,
  kPut,
  kCreate,
  kList,
  kDeleteBatch,
  kBeginUpload,
  kPutPart,
  kCompleteUpload,
  kAbortUpload,
  kMakeBucket,
  kCounters,
};

// An S3 error, thrown to end a request.
struct Refusal : std::runtime_error {
  Refusal(unsigned status, const char* code, const std::string& message)
      : std::runtime_error(message), status(status), code(code) {}

  unsigned status;
  const char* code;
};

using RequestHeader = boost::beast::http::request_header<>;

struct Request {
  // Throws a Refusal for what the stand-in does not serve.
  explicit Request(RequestHeader received);

  std::string_view Header(std::string_view name) const { return header[name]; }
  // Empty if absent.
  std::string_view Parameter(const std::string& name) const;

  RequestHeader header;
  std::string path;  // Unescaped, like the query. For an object it is /BUCKET/KEY, the name that it is stored under.
  std::string bucket_path;  // /BUCKET/
  std::map<std::string, std::string> query;
  Operation operation;

  // The body of a PUT goes to a file, any other to memory.
  std::shared_ptr<StagedFile> staged;
  std::string body;
  std::string body_sha256;  // In hex.
};

struct Reply {
  unsigned status = 200;
  std::map<std::string, std::string> headers;
  std::string body;
  std::shared_ptr<File> file;  // If set, the body is `file_range` of it.
  ByteRange file_range;
};

Reply ErrorReply(const Refusal& refusal);
// All of `text` as a decimal number. Throws a Refusal.
uint64_t ParseNumber(std::string_view text);

}  // namespace varve::store::standin
