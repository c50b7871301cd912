#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <functional>

#include "base/files.h"
#include "cli/client/commands.h"
#include "cli/client/file_search.h"
#include "cli/client/pg_client.h"
#include "cli/client/progress_bar.h"
#include "coordinator/write/bundle.h"

namespace varve::cli {
namespace {

constexpr size_t kPieceBytes = size_t{256} << 10;

// Finds a mistyped name before anything is sent.
uint64_t TotalBytes(const std::vector<std::filesystem::path>& paths) {
  uint64_t total = 0;
  for (const auto& path : paths) {
    if (std::filesystem::exists(path) && !std::filesystem::is_regular_file(path)) {
      throw Error(sqlstate::kIoError, "cannot load {}: not a regular file", path.string());
    }
    total += File(path, O_RDONLY).Size();
  }
  return total;
}

void NoticeHidden(const std::vector<std::filesystem::path>& hidden) {
  if (hidden.empty()) return;
  fmt::print(stderr,
             "NOTICE: {}{} left out for a name that starts with _ or a dot; to load such a data file, name it\n",
             hidden.front().string(), hidden.size() > 1 ? fmt::format(" and {} more are", hidden.size() - 1) : " is");
}

std::string QuoteTable(PgClient& client, std::string_view table) {
  std::vector<std::string> parts = absl::StrSplit(table, '.');
  for (std::string& part : parts) part = client.QuoteName(part);
  return fmt::to_string(fmt::join(parts, "."));
}

void SendFile(PgClient& client, const std::filesystem::path& path, const std::string& name, ProgressBar& progress) {
  const File file(path, O_RDONLY);
  const uint64_t size = file.Size();
  client.SendCopyData(coordinator::BundleHeader(name, size));
  std::string piece;
  for (uint64_t offset = 0; offset < size; offset += piece.size()) {
    piece.resize(std::min<uint64_t>(kPieceBytes, size - offset));
    file.ReadAt(offset, piece);
    client.SendCopyData(piece);
    progress.Advance(piece.size());
  }
}

// Returns the command tag. Once `send_rest` has begun, the server may commit without us hearing of it.
std::string Commit(PgClient& client, bool has_request_id, const std::function<void()>& send_rest) {
  try {
    send_rest();
    const PgResult result = client.Next();
    client.Finish();
    return PQcmdStatus(result.get());
  } catch (const Error& error) {
    if (error.code() != sqlstate::kConnectionFailure && error.code() != sqlstate::kShutdown) throw;
    throw Error(sqlstate::kOutcomeUnknown, "the load may or may not have committed; {}. The connection was lost: {}",
                has_request_id ? "repeat it with the same --request-id" : "look in sys.history before repeating it",
                error.what());
  }
}

bool IsInStore(const std::filesystem::path& path) { return path.string().starts_with("s3://"); }

}  // namespace

int RunLoad(const std::string& dsn, const std::string& table, const std::vector<std::filesystem::path>& paths,
            const std::optional<std::string>& request_id, const std::map<std::string, std::string>& copy_options) {
  return ReportFailure([&] {
    const bool is_from_store = std::ranges::any_of(paths, IsInStore);
    if (is_from_store && paths.size() > 1)
      throw Error(sqlstate::kInvalidParameter, "a load from the store takes one s3:// location and nothing else");
    if (!is_from_store && copy_options.contains("only_new")) {
      throw Error(sqlstate::kInvalidParameter,
                  "--only-new needs an s3:// location, since a table keeps no record of a client's files");
    }
    const FoundFiles found = is_from_store ? FoundFiles() : FindFiles(paths);
    const uint64_t total_bytes = TotalBytes(found.files);
    NoticeHidden(found.hidden);
    PgClient client(dsn);
    // In one message with the COPY, since a pooler may reset or swap the connection between two.
    const std::string set_id =
        request_id ? fmt::format("SET LOCAL request_id = {};", client.QuoteText(*request_id)) : "";
    std::vector<std::string> options;
    if (!is_from_store) options.emplace_back("FORMAT bundle");
    for (const auto& [name, value] : copy_options) options.push_back(name + " " + client.QuoteText(value));
    const auto start = [&] {
      client.Send(fmt::format("{}COPY {} FROM {}{}", set_id, QuoteTable(client, table),
                              is_from_store ? client.QuoteText(paths.front().string()) : "STDIN",
                              options.empty() ? "" : fmt::format(" ({})", fmt::join(options, ", "))));
      if (request_id) client.Next();
    };
    std::string tag;
    if (is_from_store) {
      tag = Commit(client, request_id.has_value(), start);
    } else {
      start();
      if (PQresultStatus(client.Next().get()) != PGRES_COPY_IN) {
        throw Error(sqlstate::kProtocolViolation, "the server did not ask for the data");
      }
      ProgressBar progress(total_bytes);
      for (const auto& path : found.files) SendFile(client, path, found.NameOf(path), progress);
      tag = Commit(client, request_id.has_value(), [&] { client.EndCopy(); });
    }
    client.PrintNotices();
    const auto version = client.Setting("varve.version");
    if (!version) throw Error(sqlstate::kProtocolViolation, "the load committed, but the server named no version");
    fmt::print("{}\n{}\n", tag, *version);
  });
}

}  // namespace varve::cli
