// What is in flags, settings and paths, and in requests to the stand-in store.
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "base/error.h"
#include "base/units.h"
#include "embedded/date_format.h"
#include "fuzz/targets.h"
#include "load/sources/folders.h"
#include "net/address.h"
#include "sql/search_path.h"
#include "store/standin/signature.h"

namespace varve::fuzz {
namespace {

using Seeds = std::vector<std::string>;

void ReadDuration(std::string_view text) {
  const Duration duration = ParseDuration(text);
  VARVE_CHECK(duration >= Duration::zero() && ParseDuration(FormatDuration(duration)) == duration);
}

void ReadDate(std::string_view text) {
  const std::string_view format = text.substr(0, text.find('\n'));
  embedded::DateFormat(std::string(format)).ToIso(text.substr(format.size()));
}

void ReadPath(std::string_view path) {
  load::PartitionValues(path);
  load::FromFirstPartition(path);
  load::IsBookkeeping(path);
}

const std::vector<std::pair<std::function<void(std::string_view)>, std::string>>& ReadersAndSamples() {
  static const std::vector<std::pair<std::function<void(std::string_view)>, std::string>> all = {
      {ReadDuration, "1.5 hours"},
      {ParseBytes, "1.5GiB"},
      {net::Address::Parse, "[::1]:7400"},
      {sql::ParseSearchPath, R"("$user", "a""b", public)"},
      {ReadDate, "%d %b %Y %I:%M:%S.%f %p %z\n31 Jan 2026 02:00:00.25 PM +01:00"},
      {ReadPath, "sales/day=2026-01-31/town=a%2Fb/_temporary/0.parquet"}};
  return all;
}

void ReadSetting(std::string_view input) {
  const size_t choice = TakeByte(input) % ReadersAndSamples().size();
  ReadersAndSamples()[choice].first(input);
}

Seeds Settings() {
  Seeds seeds;
  for (const auto& [read, sample] : ReadersAndSamples()) seeds.push_back(static_cast<char>(seeds.size()) + sample);
  return seeds;
}

void ReadStoreRequest(std::string_view input) {
  boost::beast::http::request_parser<boost::beast::http::string_body> parser;
  boost::beast::error_code error;
  parser.put(boost::asio::buffer(input), error);
  if (error || !parser.is_header_done()) return;
  try {
    store::standin::VerifySignature(store::standin::Request(parser.release().base()), {"key", "secret"});
  } catch (const store::standin::Refusal&) {
    return;
  }
  FailCheck("a stranger got in");
}

Seeds StoreRequests() {
  const std::string rest =
      " HTTP/1.1\r\nx-amz-date: 20260131T140000Z\r\nAuthorization: AWS4-HMAC-SHA256 "
      "Credential=key/20260131/r/s3/aws4_request, SignedHeaders=host;x-amz-date, Signature=00\r\n\r\n";
  return {"GET /bucket?list-type=2&prefix=a%2Fb" + rest, "PUT /bucket/a%20b?partNumber=1&uploadId=7" + rest};
}

const bool registered =
    Register("setting", {ReadSetting, Settings}) && Register("store_request", {ReadStoreRequest, StoreRequests});

}  // namespace
}  // namespace varve::fuzz
