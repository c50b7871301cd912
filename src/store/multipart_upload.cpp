#include "store/multipart_upload.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <optional>
#include <vector>

#include "base/error.h"
#include "base/in_parallel.h"
#include "base/memory/tally.h"
#include "store/s3_text.h"

namespace varve::store {
namespace {

constexpr uint64_t kMostPartsInFlight = 8;
// A load sends up to four files at once, beside all else that it holds.
constexpr uint64_t kUploadsPerMemory = 16;
constexpr size_t kMaxParts = 10'000;
constexpr std::string_view kForgotten = "NoSuchUpload";
// MinIO forgets the parts first, so it says this if it has crashed while it joined them.
constexpr std::string_view kPartsForgotten = "InvalidPart";

size_t PartsInFlight() {
  const auto limit = static_cast<uint64_t>(memory::totals.limit.load());
  return std::clamp<uint64_t>(limit / kUploadsPerMemory / kPartBytes, 1, kMostPartsInFlight);
}

S3Call AbortCall(const std::string& path, const std::string& upload) {
  return {.request = {.method = "DELETE", .target = fmt::format("{}?uploadId={}", path, EscapeUrl(upload))},
          .tolerated = kForgotten};
}

class Upload {
 public:
  Upload(S3Caller& caller, const std::string& path, const File& file)
      : caller_(caller),
        path_(path),
        file_(file),
        bytes_(file.Size()),
        etags_(std::max<uint64_t>(1, (bytes_ + kPartBytes - 1) / kPartBytes)) {
    const S3Reply begun = caller_.Call(
        {.request = {.method = "POST", .target = path + "?uploads="}, .root = "InitiateMultipartUploadResult"});
    id_ = begun.xml.document_element().child_value("UploadId");
    target_ = fmt::format("{}?uploadId={}", path, EscapeUrl(id_));
  }

  const std::string& id() const { return id_; }

  // Empty if it takes a new upload: the store restarted, the reply to the last step was lost, or that met a conflict.
  std::optional<Creation> Run(bool only_if_absent, bool& is_in_doubt) {
    std::atomic<bool> known = true;
    std::vector<std::string> buffers(PartsInFlight());
    InParallel(etags_.size(), buffers.size(), [&](size_t part, size_t thread) {
      if (known && !SendPart(part, buffers[thread])) known = false;
    });
    return known ? Complete(only_if_absent, is_in_doubt) : std::nullopt;
  }

  // Parts that stay behind cost space only.
  void Abort() try { caller_.TryOnce(AbortCall(path_, id_)); } catch (const Error& error) {
    spdlog::warn("cannot abort an upload: {}", error.what());
  }

 private:
  bool SendPart(size_t part, std::string& buffer) {
    buffer.resize(std::min(kPartBytes, bytes_ - part * kPartBytes));
    file_.ReadAt(part * kPartBytes, buffer);
    const std::string target = fmt::format("{}&partNumber={}", target_, part + 1);
    const S3Reply reply =
        caller_.Call({.request = {.method = "PUT", .target = target, .body = buffer}, .tolerated = kForgotten});
    etags_[part] = reply.http.etag;
    return reply.succeeded;
  }

  std::optional<Creation> Complete(bool only_if_absent, bool& is_in_doubt) {
    pugi::xml_document document;
    pugi::xml_node parts = document.append_child("CompleteMultipartUpload");
    for (size_t index = 0; index < etags_.size(); ++index) {
      const pugi::xml_node part = parts.append_child("Part");
      AddElement(part, "PartNumber", index + 1);
      AddElement(part, "ETag", etags_[index]);
    }
    const std::string body = FormatXml(document);
    S3Call call{.request = {.method = "POST", .target = target_, .body = body},
                .tolerated = kForgotten,
                .also_tolerated = kPartsForgotten,
                .root = "CompleteMultipartUploadResult",
                .bytes_to_store = bytes_,
                .is_conditional = only_if_absent,
                .ends_at_conflict = only_if_absent,
                .is_in_doubt = &is_in_doubt};
    if (only_if_absent) call.request.headers.emplace_back(kOnlyIfAbsent);
    const S3Reply reply = caller_.Call(call);
    if (reply.succeeded) return Creation::kCreated;
    const std::string_view code = reply.xml.child("Error").child_value("Code");
    if (code != kForgotten) Abort();
    if (code != kConditionFailed) return std::nullopt;
    return reply.repeated ? Creation::kTakenMeanwhile : Creation::kTaken;
  }

  S3Caller& caller_;
  const std::string& path_;
  const File& file_;
  const uint64_t bytes_;
  std::vector<std::string> etags_;
  std::string id_;
  std::string target_;
};

Creation Store(S3Caller& caller, const std::string& path, const File& file, bool only_if_absent,
               std::vector<std::string>& uploads, bool& is_in_doubt) {
  if (file.Size() > kMaxParts * kPartBytes) {
    throw Error(sqlstate::kLimitExceeded, "cannot store a file of more than {} bytes", kMaxParts * kPartBytes);
  }
  for (Retries retries = caller.NewRetries();; retries.PauseOrGiveUp("it keeps dropping the upload of " + path)) {
    Upload upload(caller, path, file);
    uploads.push_back(upload.id());
    try {
      const std::optional<Creation> creation = upload.Run(only_if_absent, is_in_doubt);
      if (creation == Creation::kTaken && uploads.size() > 1) return Creation::kTakenMeanwhile;
      if (creation) return *creation;
    } catch (const Error&) {
      upload.Abort();
      throw;
    }
  }
}

}  // namespace

uint64_t BytesHeldByUpload(const File& file) { return std::min(file.Size(), PartsInFlight() * kPartBytes); }

void UploadInParts(S3Caller& caller, const std::string& path, const File& file) {
  std::vector<std::string> uploads;
  bool is_in_doubt = false;
  Store(caller, path, file, /*only_if_absent=*/false, uploads, is_in_doubt);
}

Creation CreateInParts(S3Caller& caller, const std::string& path, const File& file, std::vector<std::string>& uploads,
                       bool& is_in_doubt) {
  return Store(caller, path, file, /*only_if_absent=*/true, uploads, is_in_doubt);
}

void AbortUpload(S3Caller& caller, const std::string& path, const std::string& upload) {
  caller.Call(AbortCall(path, upload));
}

}  // namespace varve::store
