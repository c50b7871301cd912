#include "base/crash_log.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <utility>

namespace varve {
namespace {

constexpr std::array kFatalSignals{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV};

// Set before other threads read it, and never destroyed.
struct CrashLog {
  std::string path;
  std::map<uint64_t, Timestamp> last_crashes;  // By work.
  std::array<struct sigaction, NSIG> earlier_actions{};
};

constinit CrashLog* crash_log = nullptr;
constinit thread_local uint64_t current_work = 0;

// It must neither allocate nor lock. The earlier action then ends the process, or lets a sanitizer report.
void NoteCrash(int number, siginfo_t* cause, void*) {
  const bool was_sent = cause->si_code <= 0;
  const uint64_t work = was_sent && cause->si_pid != getpid() ? 0 : current_work;
  std::array<char, 128> line{};
  const auto written = fmt::format_to_n(line.data(), line.size(), "{{\"time_us\":{},\"signal\":{},\"work\":{}}}\n",
                                        WallNow().time_since_epoch().count(), number, work);
  const int file = open(crash_log->path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  if (file >= 0) std::ignore = write(file, line.data(), written.size);
  sigaction(number, &crash_log->earlier_actions[number], nullptr);
  if (was_sent) std::ignore = raise(number);  // A faulting instruction runs again by itself.
}

}  // namespace

void StartCrashLog(const std::filesystem::path& file) {
  crash_log = new CrashLog{.path = file};
  std::ifstream lines(file);
  for (std::string line; std::getline(lines, line);) {
    auto crash = nlohmann::json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (crash.is_object() && crash["work"].is_number() && crash["time_us"].is_number())
      crash_log->last_crashes[crash["work"].get<uint64_t>()] = Timestamp(Duration(crash["time_us"].get<int64_t>()));
  }
  struct sigaction action{};
  action.sa_sigaction = NoteCrash;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int number : kFatalSignals) sigaction(number, &action, &crash_log->earlier_actions[number]);
}

BlamedWork::BlamedWork(uint64_t name) : outer_(std::exchange(current_work, name)) {}

BlamedWork::~BlamedWork() { current_work = outer_; }

bool HasCrashedLately(uint64_t name, Duration within) {
  if (crash_log == nullptr) return false;
  const auto crash = crash_log->last_crashes.find(name);
  return crash != crash_log->last_crashes.end() && WallNow() < crash->second + within;
}

}  // namespace varve
