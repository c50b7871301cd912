#include "embedded/instance.h"

#include <duckdb/common/error_data.hpp>
#include <duckdb/common/stop_point.hpp>

#include <array>
#include <regex>
#include <string_view>

#include "base/cause.h"
#include "base/cpu_pacer.h"
#include "base/memory/budget.h"
#include "embedded/checked_files.h"

namespace varve::embedded {
namespace {

using duckdb::ExceptionType;

constexpr const char* kCodeKey = "sqlstate";
constexpr const char* kCauseKey = "cause";
constexpr const char* kObjectKey = "object";

// DuckDB's exception types are coarser than SQLSTATEs, so the message decides within a type. The first match wins.
struct Mapping {
  ExceptionType type;
  std::string_view phrase;
  std::string_view code;
  Cause cause = Cause::kUnstated;
};

constexpr auto kMappings = std::to_array<Mapping>({
    {ExceptionType::PARSER, "Max expression depth", sqlstate::kTooComplex},
    {ExceptionType::PARSER, "JSON may nest", sqlstate::kTooComplex},
    {ExceptionType::PARSER, "memory exhausted", sqlstate::kTooComplex},
    {ExceptionType::PARSER, "", sqlstate::kSyntaxError},
    {ExceptionType::SYNTAX, "", sqlstate::kSyntaxError},
    {ExceptionType::CATALOG, "Function with name", sqlstate::kUndefinedFunction},
    {ExceptionType::CATALOG, "already exists", sqlstate::kDuplicateColumn},
    {ExceptionType::CATALOG, "Table with name", sqlstate::kUndefinedTable},
    {ExceptionType::CATALOG, "Schema with name", sqlstate::kUndefinedSchema},
    {ExceptionType::CATALOG, "", sqlstate::kUndefinedObject},
    {ExceptionType::BINDER, "Max expression depth", sqlstate::kTooComplex},
    {ExceptionType::BINDER, "Maximum recursion depth", sqlstate::kTooComplex},
    {ExceptionType::BINDER, "Referenced column", sqlstate::kUndefinedColumn},
    {ExceptionType::BINDER, "Referenced update column", sqlstate::kUndefinedColumn},
    {ExceptionType::BINDER, "does not have a column", sqlstate::kUndefinedColumn},
    {ExceptionType::BINDER, "Referenced table", sqlstate::kUndefinedTable},
    {ExceptionType::BINDER, "Catalog \"", sqlstate::kUndefinedTable},
    {ExceptionType::BINDER, "Ambiguous reference", "42702"},
    {ExceptionType::BINDER, "values were supplied", sqlstate::kSyntaxError},
    {ExceptionType::BINDER, "No function matches", sqlstate::kUndefinedFunction},
    {ExceptionType::BINDER, "Could not choose a best candidate", "42725"},
    {ExceptionType::BINDER, "GROUP BY", "42803"},
    {ExceptionType::BINDER, "explicit cast", sqlstate::kTypeMismatch},
    {ExceptionType::BINDER, "", "42000"},
    {ExceptionType::MISMATCH_TYPE, "", sqlstate::kTypeMismatch},
    {ExceptionType::INVALID_TYPE, "", sqlstate::kTypeMismatch},
    {ExceptionType::PARAMETER_NOT_RESOLVED, "", sqlstate::kIndeterminateType},
    {ExceptionType::PARAMETER_NOT_ALLOWED, "", sqlstate::kNotSupported},
    {ExceptionType::NOT_IMPLEMENTED, "", sqlstate::kNotSupported},
    {ExceptionType::MISSING_EXTENSION, "", sqlstate::kNotSupported},
    {ExceptionType::AUTOLOAD, "", sqlstate::kNotSupported},
    {ExceptionType::CONVERSION, "field value out of range", "22008"},
    {ExceptionType::CONVERSION, "timestamp range", "22008"},
    {ExceptionType::CONVERSION, "Could not convert Timestamp(", "22008"},
    {ExceptionType::CONVERSION, "field format", "22007"},
    {ExceptionType::CONVERSION, "out of range", sqlstate::kOutOfRange},
    {ExceptionType::CONVERSION, "Could not cast value", sqlstate::kOutOfRange},
    {ExceptionType::CONVERSION, "Unimplemented type for cast", "42846"},
    {ExceptionType::CONVERSION, "", sqlstate::kInvalidText},
    {ExceptionType::OUT_OF_RANGE, "division by zero", "22012"},
    {ExceptionType::OUT_OF_RANGE, "", sqlstate::kOutOfRange},
    {ExceptionType::DECIMAL, "", sqlstate::kOutOfRange},
    {ExceptionType::DIVIDE_BY_ZERO, "", "22012"},
    {ExceptionType::INVALID_INPUT, "More than one row returned by a subquery", "21000"},
    {ExceptionType::INVALID_INPUT, "out of range for the destination type", sqlstate::kOutOfRange},
    {ExceptionType::INVALID_INPUT, "", sqlstate::kDataException},
    {ExceptionType::CONSTRAINT, "", sqlstate::kNotNullViolation},
    {ExceptionType::OBJECT_SIZE, "", sqlstate::kLimitExceeded},
    {ExceptionType::OUT_OF_MEMORY, "max_temp_directory_size", "53100"},
    {ExceptionType::IO, "No space left on device", "53100"},
    {ExceptionType::IO, "Too many open files", sqlstate::kOverloaded, Cause::kNoDescriptors},
    {ExceptionType::OUT_OF_MEMORY, "", sqlstate::kOutOfMemory},
    {ExceptionType::INTERRUPT, "", sqlstate::kCanceled},
    {ExceptionType::PERMISSION, "", sqlstate::kNotAllowed},
    {ExceptionType::IO, "", sqlstate::kIoError},
});

// What DuckDB appends for its own users: advice on settings and extensions that ours cannot follow, and stack traces.
constexpr auto kCutFrom =
    std::to_array<std::string_view>({"\n\nPossible solutions:", "\n\nStack Trace:", "\n\nPlease try installing",
                                     "\n\nUse \"SET ", " Use \"SET ", "\nDatabase is launched in in-memory mode"});

// DuckDB has one message for text that is no number and for a number that does not fit.
bool IsAboutOverflow(std::string_view message) {
  constexpr size_t kLongest = 300;  // Matching takes stack for each character.
  static const std::regex kPattern(
      R"(^Could not convert string ['"] *[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)? *['"] to (U?INT|DECIMAL|FLOAT|DOUBLE))");
  const std::string start(message.substr(0, kLongest));
  return std::regex_search(start, kPattern);
}

}  // namespace

std::unique_ptr<duckdb::DBConfig> InstanceConfig(const InstanceOptions& options) {
  [[maybe_unused]] static const auto kHook = duckdb::should_stop_hook = [] {
    CpuPacer::GiveWay();
    return memory::ShouldStop();
  };
  auto config = std::make_unique<duckdb::DBConfig>();
  config->file_system = NewCheckedFileSystem();
  duckdb::DBConfigOptions& chosen = config->options;
  chosen.maximum_threads = options.threads;
  if (options.memory_bytes > 0) chosen.maximum_memory = options.memory_bytes;
  chosen.use_temporary_directory = !options.scratch_dir.empty();
  chosen.temporary_directory = options.scratch_dir;
  chosen.autoload_known_extensions = false;
  chosen.autoinstall_known_extensions = false;
  chosen.disable_database_invalidation = true;
  chosen.enable_external_file_cache = false;
  chosen.pin_threads = duckdb::ThreadPinMode::OFF;
  // Left alone, these two follow the host's environment.
  chosen.set_variables["TimeZone"] = duckdb::Value("UTC");
  chosen.set_variables["Calendar"] = duckdb::Value("gregorian");
  return config;
}

void ThrowThroughDuckDb(const Error& error) {
  // Of a type that neither TRY() nor the binder's second attempts swallow.
  throw duckdb::Exception(ExceptionType::EXECUTOR, error.what(),
                          {{kCodeKey, error.code()},
                           {kCauseKey, std::to_string(std::to_underlying(error.cause()))},
                           {kObjectKey, std::to_string(error.object())}});
}

Error ToError(const duckdb::ErrorData& error) {
  std::string_view message = error.RawMessage();
  if (const auto ours = error.ExtraInfo().find(kCodeKey); ours != error.ExtraInfo().end()) {
    const auto number = [&](const char* key) {
      const auto found = error.ExtraInfo().find(key);
      return found == error.ExtraInfo().end() ? 0 : std::stoull(found->second);
    };
    return Error(ours->second, "{}", message).Because(static_cast<Cause>(number(kCauseKey)), number(kObjectKey));
  }
  for (const std::string_view tail : kCutFrom) message = message.substr(0, message.find(tail));
  if (error.Type() == ExceptionType::CONVERSION && IsAboutOverflow(message))
    return {sqlstate::kOutOfRange, "{}", message};
  for (const Mapping& mapping : kMappings) {
    if (mapping.type == error.Type() && message.contains(mapping.phrase))
      return Error(mapping.code, "{}", message).Because(mapping.cause);
  }
  return {sqlstate::kInternal, "internal error: {}", message};
}

Error CurrentDuckDbError() {
  try {
    throw;
  } catch (const duckdb::Exception& error) {
    return ToError(duckdb::ErrorData(error));
  } catch (...) {
    return CurrentError();
  }
}

}  // namespace varve::embedded
