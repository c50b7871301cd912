#include "base/log.h"

#include <fmt/chrono.h>
#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace varve {
namespace {

constexpr size_t kMaxLogBytes = 16 << 20;
constexpr size_t kOldLogsKept = 3;

thread_local std::string_view current_query;

class JsonLines final : public spdlog::formatter {
 public:
  void format(const spdlog::details::log_msg& entry, spdlog::memory_buf_t& out) override {
    using Json = nlohmann::ordered_json;
    Json line = {{"time", fmt::format("{:%FT%T}Z", std::chrono::floor<std::chrono::milliseconds>(entry.time))},
                 {"level", fmt::to_string(spdlog::level::to_string_view(entry.level))},
                 {"message", fmt::to_string(entry.payload)}};
    if (!current_query.empty()) line["query_id"] = current_query;
    out.append(line.dump(-1, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace) + "\n");
  }

  std::unique_ptr<formatter> clone() const override { return std::make_unique<JsonLines>(); }
};

}  // namespace

void StartLog(const std::filesystem::path& file, bool also_to_stderr) {
  std::vector<spdlog::sink_ptr> sinks = {
      std::make_shared<spdlog::sinks::rotating_file_sink_mt>(file, kMaxLogBytes, kOldLogsKept)};
  if (also_to_stderr) sinks.push_back(std::make_shared<spdlog::sinks::stderr_sink_mt>());
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", sinks.begin(), sinks.end()));
  spdlog::set_formatter(std::make_unique<JsonLines>());
  spdlog::flush_on(spdlog::level::trace);
}

LoggedQuery::LoggedQuery(std::string_view query_id) : outer_(std::exchange(current_query, query_id)) {}
LoggedQuery::~LoggedQuery() { current_query = outer_; }

}  // namespace varve
