#include "store/standin/uploads.h"

#include "base/crypto.h"
#include "store/s3_text.h"

namespace varve::store::standin {
namespace {

constexpr size_t kMaxUploads = 4096;
constexpr Duration kUploadLifetime = 1h;
constexpr uint64_t kMaxPartNumber = 10'000;
constexpr uint64_t kMinPartBytes = 5 << 20;

}  // namespace

Reply Uploads::Begin(const Request& request) {
  const std::string id = Hex(RandomBytes(16));
  const std::lock_guard lock(mutex_);
  std::erase_if(uploads_, [now = Now()](const auto& entry) { return now - entry.second.began > kUploadLifetime; });
  if (uploads_.size() >= kMaxUploads) throw Refusal(503, "SlowDown", "Too many uploads are unfinished.");
  uploads_[id] = {.name = request.path, .began = Now()};
  pugi::xml_document document;
  AddElement(document.append_child("InitiateMultipartUploadResult"), "UploadId", id);
  return {.body = FormatXml(document)};
}

Reply Uploads::PutPart(const Request& request) {
  const uint64_t number = ParseNumber(request.Parameter("partNumber"));
  if (number < 1 || number > kMaxPartNumber) throw Refusal(400, "InvalidArgument", "Parts count from 1 to 10,000.");
  const std::string etag = '"' + request.body_sha256 + '"';
  const std::lock_guard lock(mutex_);
  Find(request)->second.parts[number] = {request.staged, etag};
  return {.headers = {{"ETag", etag}}};
}

Reply Uploads::Complete(const Request& request) {
  const auto ending = EndingOf(request);
  const std::lock_guard alone(*ending);
  const auto parts = ChosenParts(request);
  const std::shared_ptr<StagedFile> whole = objects_.Stage(request.path);
  for (const auto& part : parts) {
    whole->Append(*part);
    objects_.RequireRoomAfter(*whole);
  }
  if (!objects_.Publish(*whole, /*only_if_absent=*/request.header.contains("If-None-Match"))) {
    throw Refusal(412, "PreconditionFailed", "The key exists.");
  }
  {
    const std::lock_guard lock(mutex_);
    uploads_.erase(std::string(request.Parameter("uploadId")));
  }
  return {.body = "<CompleteMultipartUploadResult/>"};
}

Reply Uploads::Abort(const Request& request) {
  const auto ending = EndingOf(request);
  const std::lock_guard alone(*ending);
  const std::lock_guard lock(mutex_);
  uploads_.erase(Find(request));
  return {.status = 204};
}

std::shared_ptr<std::mutex> Uploads::EndingOf(const Request& request) {
  const std::lock_guard lock(mutex_);
  return Find(request)->second.ending;
}

Uploads::UploadsById::iterator Uploads::Find(const Request& request) {
  const auto found = uploads_.find(std::string(request.Parameter("uploadId")));
  if (found != uploads_.end() && found->second.name == request.path) return found;
  throw Refusal(404, "NoSuchUpload", "The upload is unknown, finished or aborted.");
}

std::vector<std::shared_ptr<StagedFile>> Uploads::ChosenParts(const Request& request) {
  const pugi::xml_document document = ParseXml(request.body);
  const std::lock_guard lock(mutex_);
  const auto& parts = Find(request)->second.parts;
  std::vector<std::shared_ptr<StagedFile>> chosen;
  uint64_t previous = 0;
  for (const pugi::xml_node named : document.child("CompleteMultipartUpload").children("Part")) {
    const auto part = parts.find(ParseNumber(named.child_value("PartNumber")));
    if (part == parts.end() || part->second.etag != named.child_value("ETag")) {
      throw Refusal(400, "InvalidPart", "A part was not uploaded.");
    }
    if (part->first <= std::exchange(previous, part->first)) {
      throw Refusal(400, "InvalidPartOrder", "Parts must ascend.");
    }
    if (!chosen.empty() && chosen.back()->header().content.length < kMinPartBytes) {
      throw Refusal(400, "EntityTooSmall", "Only the last part may be under 5 MiB.");
    }
    chosen.push_back(part->second.file);
  }
  if (chosen.empty()) throw Refusal(400, "MalformedXML", "The request names no parts.");
  return chosen;
}

}  // namespace varve::store::standin
