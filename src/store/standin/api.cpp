#include "store/standin/api.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "store/s3_text.h"
#include "store/standin/counters.h"

namespace varve::store::standin {
namespace {

constexpr uint64_t kMaxKeysPerRequest = 1000;
// A continuation token is this mark, which keeps it from being empty, and the last key that was listed.
constexpr std::string_view kTokenMark = "after-";

// "bytes=FIRST-LAST" or "bytes=FIRST-".
ByteRange ParseRange(std::string_view header, uint64_t size) {
  constexpr std::string_view kUnit = "bytes=";
  const size_t dash = header.find('-');
  if (!header.starts_with(kUnit) || dash == std::string_view::npos) {
    throw Refusal(400, "InvalidArgument", "The range is malformed.");
  }
  const uint64_t first = ParseNumber(header.substr(kUnit.size(), dash - kUnit.size()));
  const uint64_t last = header.ends_with('-') ? size : ParseNumber(header.substr(dash + 1));
  if (first >= size || last < first) throw Refusal(416, "InvalidRange", "The range is outside the object.");
  return {first, std::min(last, size - 1) - first + 1};
}

std::string ListStart(const Request& request) {
  if (!request.query.contains("continuation-token")) return std::string(request.Parameter("start-after"));
  const std::string_view token = request.Parameter("continuation-token");
  if (!token.starts_with(kTokenMark)) throw Refusal(400, "InvalidArgument", "The continuation token is unknown.");
  return UnescapeUrl(token.substr(kTokenMark.size()));
}

}  // namespace

Reply Api::Serve(const Request& request, std::optional<Fault> fault) {
  Count(request.operation);
  if (fault == Fault::kInternalError) throw Refusal(500, "InternalError", "An injected fault.");
  if (fault == Fault::kSlowDown) throw Refusal(503, "SlowDown", "An injected fault.");
  if (fault == Fault::kConflict) throw Refusal(409, "ConditionalRequestConflict", "An injected fault.");
  if (fault == Fault::kErrorInSuccess) throw Refusal(200, "InternalError", "An injected fault.");
  switch (request.operation) {
    case Operation::kGet:
      return Get(request);
    case Operation::kPut:
    case Operation::kCreate:
      return Put(request);
    case Operation::kList:
      return List(request, fault == Fault::kEmptyPage);
    case Operation::kDeleteBatch:
      return DeleteBatch(request, fault == Fault::kKeyNotDeleted);
    case Operation::kBeginUpload:
      return uploads_.Begin(request);
    case Operation::kPutPart:
      return uploads_.PutPart(request);
    case Operation::kCompleteUpload:
      return uploads_.Complete(request);
    case Operation::kAbortUpload:
      return uploads_.Abort(request);
    case Operation::kMakeBucket:
      return {};
    case Operation::kCounters:
      return ReportCounters();
  }
  std::unreachable();
}

void Api::Count(Operation operation) {
  if (operation == Operation::kGet) ++gets_;
  if (operation == Operation::kPut || operation == Operation::kCreate || operation == Operation::kPutPart) ++puts_;
  if (operation == Operation::kDeleteBatch) ++deletes_;
}

Reply Api::Get(const Request& request) {
  std::optional<ObjectFolder::Object> object;
  try {
    object = objects_.Open(request.path);
  } catch (const Error& error) {
    if (error.code() != sqlstate::kCorrupt) throw;
    // A 500 would be retried in vain, and a 404 for a log slot would read as the end of the log.
    return ErrorReply({410, "ObjectLost", error.what()});
  }
  if (!object) return ErrorReply({404, "NoSuchKey", "The key does not exist."});
  if (const std::string_view wanted = request.Header("If-Match"); !wanted.empty() && wanted != object->etag) {
    return ErrorReply({412, "PreconditionFailed", "The object has another ETag."});
  }
  Reply reply{.file = object->file, .file_range = object->content};
  reply.headers["ETag"] = object->etag;
  if (const std::string_view header = request.Header("Range"); !header.empty()) {
    const auto [offset, length] = ParseRange(header, object->content.length);
    reply.status = 206;
    reply.headers["Content-Range"] = fmt::format("bytes {}-{}/{}", offset, offset + length - 1, object->content.length);
    reply.file_range = {object->content.offset + offset, length};
  }
  if (IsTableFile(request.path)) data_bytes_read_ += reply.file_range.length;
  return reply;
}

Reply Api::Put(const Request& request) {
  if (objects_.Publish(*request.staged, request.operation == Operation::kCreate)) return {};
  return ErrorReply({412, "PreconditionFailed", "The key exists."});
}

Reply Api::List(const Request& request, bool empty_page) {
  uint64_t limit = empty_page ? 0 : kMaxKeysPerRequest;
  if (request.query.contains("max-keys")) limit = std::min(limit, ParseNumber(request.Parameter("max-keys")));
  const std::string& bucket = request.bucket_path;
  const std::string prefix(request.Parameter("prefix"));
  std::string last_key = ListStart(request);
  std::vector<ObjectInfo> found = objects_.List(bucket + prefix, bucket + last_key, limit + 1);
  const bool truncated = empty_page || found.size() > limit;
  if (found.size() > limit) found.pop_back();

  pugi::xml_document document;
  pugi::xml_node page = document.append_child("ListBucketResult");
  const bool escape = request.Parameter("encoding-type") == "url";
  if (escape) AddElement(page, "EncodingType", "url");
  for (const ObjectInfo& object : found) {
    last_key = object.key.substr(bucket.size());
    const pugi::xml_node entry = page.append_child("Contents");
    AddElement(entry, "Key", escape ? EscapePath(last_key) : last_key);
    AddElement(entry, "Size", object.bytes);
    AddElement(entry, "ETag", object.etag);
  }
  AddElement(page, "IsTruncated", truncated);
  if (truncated) AddElement(page, "NextContinuationToken", std::string(kTokenMark) + EscapeUrl(last_key));
  return {.body = FormatXml(document)};
}

Reply Api::DeleteBatch(const Request& request, bool fail_some) {
  const pugi::xml_document asked = ParseXml(request.body);
  const bool quiet = asked.child("Delete").child("Quiet").text().as_bool();
  pugi::xml_document document;
  pugi::xml_node result = document.append_child("DeleteResult");
  std::vector<std::string> names;
  uint64_t count = 0;
  for (const pugi::xml_node object : asked.child("Delete").children("Object")) {
    const std::string key = object.child_value("Key");
    if (count++ % 2 == 0 && fail_some) {
      const pugi::xml_node error = result.append_child("Error");
      AddElement(error, "Key", key);
      AddElement(error, "Code", "InternalError");
      continue;
    }
    names.push_back(request.bucket_path + key);
    if (!quiet) AddElement(result.append_child("Deleted"), "Key", key);
  }
  if (count == 0 || count > kMaxKeysPerRequest) throw Refusal(400, "MalformedXML", "Name 1 to 1,000 keys.");
  objects_.Remove(names);
  return {.body = FormatXml(document)};
}

Reply Api::ReportCounters() const {
  return {.body = FormatCounters({gets_, puts_, deletes_, data_bytes_read_, objects_.table_files()})};
}

}  // namespace varve::store::standin
