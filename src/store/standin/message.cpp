#include "store/standin/message.h"

#include <charconv>
#include <ranges>

#include "store/s3_text.h"

namespace varve::store::standin {
namespace {

using boost::beast::http::verb;

constexpr size_t kMaxBucketBytes = 63;

std::pair<std::string_view, std::string_view> SplitAt(std::string_view text, char separator) {
  const size_t at = text.find(separator);
  if (at == std::string_view::npos) return {text, ""};
  return {text.substr(0, at), text.substr(at + 1)};
}

std::optional<Operation> BucketOperation(const Request& request) {
  const verb method = request.header.method();
  if (method == verb::get && request.query.contains("counters")) return Operation::kCounters;
  if (method == verb::get && request.Parameter("list-type") == "2" && request.Parameter("delimiter").empty()) {
    return Operation::kList;
  }
  if (method == verb::post && request.query.contains("delete")) return Operation::kDeleteBatch;
  if (method == verb::put && request.query.empty()) return Operation::kMakeBucket;
  return std::nullopt;
}

std::optional<Operation> ObjectOperation(const Request& request) {
  const verb method = request.header.method();
  if (request.header.contains("If-Match") && method != verb::get) return std::nullopt;
  if (request.header.contains("x-amz-copy-source")) return std::nullopt;
  if (request.header.contains("If-None-Match")) {
    if (request.Header("If-None-Match") != "*") return std::nullopt;
    if (method == verb::put && request.query.empty()) return Operation::kCreate;
    if (method != verb::post || !request.query.contains("uploadId")) return std::nullopt;
  }
  if (request.query.contains("uploadId")) {
    if (method == verb::put) return Operation::kPutPart;
    if (method == verb::post) return Operation::kCompleteUpload;
    if (method == verb::delete_) return Operation::kAbortUpload;
  }
  if (method == verb::post && request.query.contains("uploads")) return Operation::kBeginUpload;
  if (method == verb::get && request.query.empty()) return Operation::kGet;
  if (method == verb::put && request.query.empty()) return Operation::kPut;
  return std::nullopt;
}

}  // namespace

Request::Request(RequestHeader received) : header(std::move(received)) {
  const auto [escaped_path, escaped_query] = SplitAt(header.target(), '?');
  path = UnescapeUrl(escaped_path);
  for (const auto parameter : std::views::split(escaped_query, '&')) {
    const auto [name, value] = SplitAt(std::string_view(parameter), '=');
    query[UnescapeUrl(name)] = UnescapeUrl(value);
  }

  if (!path.starts_with('/')) throw Refusal(400, "InvalidURI", "The path must start with a slash.");
  const auto [bucket, key] = SplitAt(std::string_view(path).substr(1), '/');
  if (bucket.size() > kMaxBucketBytes) throw Refusal(400, "InvalidBucketName", "The bucket's name is too long.");
  if (key.size() > kMaxKeyBytes) throw Refusal(400, "KeyTooLongError", "A key may have 1,024 bytes at most.");
  bucket_path = "/" + std::string(bucket) + "/";

  const std::optional<Operation> known = key.empty() ? BucketOperation(*this) : ObjectOperation(*this);
  if (!known) throw Refusal(501, "NotImplemented", "The stand-in serves only the part of S3 that Varve uses.");
  operation = *known;
}

std::string_view Request::Parameter(const std::string& name) const {
  const auto found = query.find(name);
  return found == query.end() ? std::string_view() : found->second;
}

Reply ErrorReply(const Refusal& refusal) {
  pugi::xml_document document;
  const pugi::xml_node error = document.append_child("Error");
  AddElement(error, "Code", refusal.code);
  AddElement(error, "Message", refusal.what());
  return {.status = refusal.status, .body = FormatXml(document)};
}

uint64_t ParseNumber(std::string_view text) {
  uint64_t number = 0;
  const auto [end, failure] = std::from_chars(text.begin(), text.end(), number);
  if (failure != std::errc() || end != text.end()) throw Refusal(400, "InvalidArgument", "A number is malformed.");
  return number;
}

}  // namespace varve::store::standin
