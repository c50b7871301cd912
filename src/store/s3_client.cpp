#include "store/s3_client.h"

#include <algorithm>
#include <ranges>
#include <regex>

#include "base/error.h"
#include "base/files.h"
#include "store/keys_left.h"
#include "store/multipart_upload.h"
#include "store/outage.h"
#include "store/s3_caller.h"
#include "store/s3_text.h"
#include "store/upload_room.h"

namespace varve::store {
namespace {

constexpr size_t kMaxKeysPerRequest = 1000;
// Enough to find several denied keys in a request, and few enough for a store that denies all.
constexpr int kMostHalvings = 64;
constexpr size_t kMaxEmptyPages = 10'000;
constexpr std::string_view kBeyondEnd = "InvalidRange";

class S3Client : public ObjectStore {
 public:
  explicit S3Client(const S3Options& options)
      : caller_(options),
        put_room_(UploadRoom::Named("put " + options.endpoint)),
        create_room_(UploadRoom::Named("create " + options.endpoint)) {
    std::smatch parts;
    if (!std::regex_match(options.location, parts, std::regex(R"(s3://(\w[\w.-]*)(?:/+(.*?)/*)?)"))) {
      throw Error(sqlstate::kInvalidParameter, "\"{}\" is not a store; write s3://BUCKET/PREFIX", options.location);
    }
    if (options.credentials.access_key.empty() || options.credentials.secret_key.empty()) {
      throw Error(sqlstate::kInvalidParameter, "the object store needs an access key and a secret key");
    }
    bucket_path_ = "/" + parts.str(1);
    prefix_ = parts.length(2) == 0 ? "" : parts.str(2) + "/";
    url_ = options.endpoint + bucket_path_ + "/" + prefix_;
  }

  std::string Url() const override { return url_; }

  std::optional<std::string> Get(const std::string& key) override { return GetDated(key).bytes; }

  DatedObject GetDated(const std::string& key) override {
    S3Reply reply = caller_.Call({.request = {.target = PathOf(key)}, .tolerated = "NoSuchKey"});
    DatedObject object;
    if (reply.succeeded) object.bytes = std::move(reply.http.body);
    if (const time_t date = curl_getdate(reply.http.date.c_str(), nullptr); date > 0) {
      object.answered_at.emplace(std::chrono::seconds(date));
    }
    return object;
  }

  std::string GetRange(const std::string& key, ByteRange range) override {
    if (range.length == 0) return "";
    std::optional<HttpResponse> response = ReadRange(key, range, "");
    if (!response) throw Error(sqlstate::kMissingFile, "{} is missing from the object store", key);
    return std::move(response->body);
  }

  std::optional<std::string> GetListedRange(const ObjectInfo& object, ByteRange range) override {
    VARVE_CHECK(!object.etag.empty());
    return ReadRange(object.key, range, object.etag).transform([](auto&& response) {
      return std::move(response.body);
    });
  }

  std::string TagOf(const std::string& key) override {
    const std::optional<HttpResponse> response = ReadRange(key, {0, 1}, "");
    if (!response) throw Error(sqlstate::kMissingFile, "{} is missing from the object store", key);
    if (response->etag.empty()) throw Error(sqlstate::kIoError, "the object store gives no ETag for {}", key);
    return response->etag;
  }

  void Put(const std::string& key, std::string_view bytes) override {
    caller_.Call({.request = {.method = "PUT", .target = PathOf(key), .body = bytes}});
  }

  void PutFile(const std::string& key, const std::filesystem::path& path) override {
    const File file(path, O_RDONLY);
    put_room_.Run(BytesHeldByUpload(file), [&] {
      if (file.Size() <= kPartBytes) return Put(key, ReadFile(path));
      UploadInParts(caller_, PathOf(key), file);
    });
  }

  CreateOutcome Create(const std::string& key, std::string_view bytes) override {
    const HttpRequest request{.method = "PUT", .target = PathOf(key), .headers = {kOnlyIfAbsent}, .body = bytes};
    const bool created = caller_.TryOnce({.request = request, .is_conditional = true});
    return created ? CreateOutcome::kCreated : CreateOutcome::kUnsure;
  }

  bool CreateFile(const std::string& key, const std::filesystem::path& path, bool always_in_parts,
                  OpenWrites& open) override {
    const File file(path, O_RDONLY);
    Creation creation{};
    bool is_in_doubt = false;
    try {
      create_room_.Run(BytesHeldByUpload(file), [&] {
        creation = always_in_parts || file.Size() > kPartBytes
                       ? CreateInParts(caller_, PathOf(key), file, open.uploads, is_in_doubt)
                       : CreateAtOnce(key, ReadFile(path), open, is_in_doubt);
      });
      return creation == Creation::kCreated || (creation == Creation::kTakenMeanwhile && Holds(key, file));
    } catch (const Error& error) {
      // The last attempt's error says nothing of the earlier ones. A caller that asks for parts takes its objects back.
      if (!is_in_doubt || always_in_parts) throw;
      throw Error(sqlstate::kOutcomeUnknown, "{}; {} may appear whole all the same", error.what(), key);
    }
  }

  void Abort(const std::string& key, const std::string& upload) override { AbortUpload(caller_, PathOf(key), upload); }

  std::vector<ObjectInfo> List(const std::string& prefix, const std::string& start_after, size_t limit) override {
    std::string query = "?list-type=2&encoding-type=url&prefix=" + EscapeUrl(prefix_ + prefix);
    if (start_after.starts_with(prefix) && !start_after.empty()) {
      query += "&start-after=" + EscapeUrl(prefix_ + start_after);
    } else if (start_after > prefix) {
      return {};  // Past every key under the prefix. MinIO refuses such a request.
    }
    std::vector<ObjectInfo> listed;
    std::string continuation;
    for (size_t empty_pages = 0; listed.size() < limit;) {
      const size_t wanted = std::min(limit - listed.size(), kMaxKeysPerRequest);
      const std::string target = fmt::format("{}{}&max-keys={}{}", bucket_path_, query, wanted, continuation);
      const S3Reply reply = caller_.Call({.request = {.target = target}, .root = "ListBucketResult"});
      const pugi::xml_node page = reply.xml.document_element();
      // A store may ignore the wish for encoded keys, and a "+" or "%" in one is then just that.
      const bool is_encoded = std::string_view(page.child_value("EncodingType")) == "url";
      for (const pugi::xml_node entry : page.children("Contents")) listed.push_back(ReadListed(entry, is_encoded));
      if (!page.child("IsTruncated").text().as_bool()) break;
      continuation = "&continuation-token=" + EscapeUrl(page.child_value("NextContinuationToken"));
      empty_pages = page.child("Contents") ? 0 : empty_pages + 1;
      if (empty_pages > kMaxEmptyPages) throw Error(sqlstate::kUnavailable, "listing {} makes no progress", prefix);
    }
    return listed;
  }

  void Delete(const std::vector<std::string>& keys) override {
    bool may_recur = false;
    DeleteReusable(keys, may_recur);
  }

  void DeleteReusable(const std::vector<std::string>& keys, bool& may_recur) override {
    std::optional<KeysLeft> failure;
    int halvings_left = kMostHalvings;
    for (const auto batch : keys | std::views::chunk(kMaxKeysPerRequest)) {
      std::vector<std::string> left;
      for (const std::string& key : batch) left.push_back(prefix_ + key);
      for (Retries retries = caller_.NewRetries();
           !(left = TryDelete(left, failure, halvings_left, may_recur)).empty();) {
        try {
          retries.PauseOrGiveUp("it keeps failing to delete " + left.front());
        } catch (const Error& error) {
          if (!IsOutage(error)) throw;
          failure = KeysLeft(error.code(), "{}", error.what());
          break;
        }
      }
    }
    if (failure) throw KeysLeft(*failure);
  }

 private:
  // Empty if the object is missing or, given an ETag, has another.
  std::optional<HttpResponse> ReadRange(const std::string& key, ByteRange range, const std::string& etag) {
    const uint64_t last = range.offset + range.length - 1;
    HttpRequest request{.target = PathOf(key), .headers = {fmt::format("Range: bytes={}-{}", range.offset, last)}};
    if (!etag.empty()) request.headers.push_back("If-Match: " + etag);
    S3Reply reply = caller_.Call({.request = request,
                                  .tolerated = "NoSuchKey",
                                  .also_tolerated = kBeyondEnd,
                                  .hedge = true,
                                  .is_conditional = !etag.empty()});
    // Callers ask only for bytes that they know the object to have.
    const auto cut_short = [&] {
      return Error(sqlstate::kCorrupt, "{} is damaged: it ends before byte {}", key, last);
    };
    if (reply.xml.child("Error").child_value("Code") == kBeyondEnd) throw cut_short();
    // A store that ignores the condition still says what it sends.
    if (!reply.succeeded || (!etag.empty() && !reply.http.etag.empty() && !reply.http.etag.contains(etag))) {
      return std::nullopt;
    }
    const bool starts_right = reply.http.status == 206 || range.offset == 0;
    if (starts_right && reply.http.body.size() < range.length) throw cut_short();
    if (!starts_right || reply.http.body.size() != range.length) {
      throw Error(sqlstate::kIoError, "the object store did not give bytes {} to {} of {}", range.offset, last, key);
    }
    return std::move(reply.http);
  }

  Creation CreateAtOnce(const std::string& key, std::string_view bytes, OpenWrites& open, bool& is_in_doubt) {
    const HttpRequest request{.method = "PUT", .target = PathOf(key), .headers = {kOnlyIfAbsent}, .body = bytes};
    open.has_put = true;
    const S3Reply reply = caller_.Call({.request = request, .is_conditional = true, .is_in_doubt = &is_in_doubt});
    open.has_put = reply.repeated;
    return reply.succeeded ? Creation::kCreated : reply.repeated ? Creation::kTakenMeanwhile : Creation::kTaken;
  }

  bool Holds(const std::string& key, const File& file) {
    const std::vector<ObjectInfo> listed = List(key, "", 1);
    if (listed.empty() || listed[0].key != key || listed[0].bytes != file.Size()) return false;
    std::string own;
    for (uint64_t offset = 0; offset < file.Size(); offset += own.size()) {
      own.resize(std::min(kPartBytes, file.Size() - offset));
      file.ReadAt(offset, own);
      if (GetRange(key, {offset, own.size()}) != own) return false;
    }
    return true;
  }

  std::string PathOf(const std::string& key) const {
    std::string path = bucket_path_ + "/" + EscapePath(prefix_ + key);
    // libcurl would resolve "." and "..", and so reach another key.
    if (key.empty() || (path + "/").contains("/./") || (path + "/").contains("/../")) {
      throw Error(sqlstate::kInvalidParameter, "\"{}{}\" is not a valid key in the object store", prefix_, key);
    }
    return path;
  }

  ObjectInfo ReadListed(pugi::xml_node entry, bool is_encoded) const {
    std::string key = entry.child_value("Key");
    if (is_encoded) {
      std::ranges::replace(key, '+', ' ');
      key = UnescapeUrl(key);
    }
    if (!key.starts_with(prefix_)) throw Error(sqlstate::kIoError, "the object store listed a foreign key, {}", key);
    return {key.substr(prefix_.size()), entry.child("Size").text().as_ullong(), entry.child_value("ETag")};
  }

  // Takes whole keys, and returns those that met a passing fault. Notes in `refusal` if any is denied. A store may deny
  // a whole request for one of its keys, so such a request is halved.
  std::vector<std::string> TryDelete(std::span<const std::string> keys, std::optional<KeysLeft>& refusal,
                                     int& halvings_left, bool& may_recur) {
    pugi::xml_document document;
    pugi::xml_node root = document.append_child("Delete");
    AddElement(root, "Quiet", true);
    for (const std::string& key : keys) AddElement(root.append_child("Object"), "Key", key);
    const std::string body = FormatXml(document);
    const HttpRequest request{
        .method = "POST", .target = bucket_path_ + "?delete=", .headers = {DigestHeader(body)}, .body = body};
    const bool might_before = std::exchange(may_recur, true);
    const S3Reply reply = caller_.Call({.request = request, .tolerated = "AccessDenied", .root = "DeleteResult"});
    may_recur = might_before || reply.repeated;
    if (!reply.succeeded) {
      refusal = KeysLeft(sqlstate::kIoError, "the object store refused to delete {}: AccessDenied", keys.front());
      if (keys.size() == 1 || halvings_left-- <= 0) return {};
      std::vector<std::string> failed = TryDelete(keys.first(keys.size() / 2), refusal, halvings_left, may_recur);
      std::ranges::move(TryDelete(keys.subspan(keys.size() / 2), refusal, halvings_left, may_recur),
                        std::back_inserter(failed));
      return failed;
    }

    std::vector<std::string> failed;
    for (const pugi::xml_node error : reply.xml.document_element().children("Error")) {
      const std::string_view code = error.child_value("Code");
      const char* key = error.child_value("Key");
      // Any other code would come again, as for a locked object or a name that the store cannot hold.
      if (code == "InternalError" || code == "ServiceUnavailable" || code == "RequestTimeout" ||
          code == "OperationAborted" || code.starts_with("SlowDown")) {
        failed.emplace_back(key);
      } else if (code != "NoSuchKey") {
        refusal = KeysLeft(sqlstate::kIoError, "the object store refused to delete {}: {}", key, code);
      }
    }
    return failed;
  }

  S3Caller caller_;
  // Apart, so that neither long exports nor another store's trouble hold up writes to tables.
  UploadRoom& put_room_;
  UploadRoom& create_room_;
  std::string bucket_path_;
  std::string url_;
  std::string prefix_;  // Empty, or ends in a slash.
};

}  // namespace

std::shared_ptr<ObjectStore> OpenS3(S3Options options) { return std::make_shared<S3Client>(options); }

}  // namespace varve::store
