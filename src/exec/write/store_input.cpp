#include "exec/write/store_input.h"

#include <utility>

#include "base/hash.h"
#include "base/require.h"
#include "load/iceberg/share.h"
#include "load/sources/fetch.h"
#include "load/support/rejects.h"

namespace varve::exec {
namespace {

using pgtypes::CopyFormat;

constexpr uint64_t kBytesInFlight = 32 << 20;

load::InputOptions OptionsOf(const pb::StoreInput& input) {
  return {.format = {.kind = static_cast<CopyFormat::Kind>(input.kind()),
                     .header = input.header(),
                     .header_must_match = input.header_must_match(),
                     .delimiter = input.has_delimiter() ? std::optional<char>(input.delimiter()) : std::nullopt,
                     .null = input.null(),
                     .quote = static_cast<char>(input.quote()),
                     .escape = static_cast<char>(input.escape()),
                     .empty_rows = static_cast<CopyFormat::EmptyRows>(input.empty_rows()),
                     .date_format = input.date_format(),
                     .timestamp_format = input.timestamp_format(),
                     .encoding = input.encoding(),
                     .decimal_comma = input.has_decimal_comma() ? std::optional(input.decimal_comma()) : std::nullopt,
                     .ignore_extra_columns = input.ignore_extra_columns(),
                     .multiline = input.has_multiline() ? std::optional(input.multiline()) : std::nullopt,
                     .filename_column = input.filename_column(),
                     .rejects_table = input.rejects_table(),
                     .reject_limit = input.reject_limit()},
          .columns = {input.columns().begin(), input.columns().end()},
          .time_zone = input.time_zone(),
          .is_share = true};
}

}  // namespace

pb::StoreInput StoreInputOf(const load::InputOptions& options) {
  CopyFormat format = options.format;
  format.objects = {};  // The coordinator has chosen them.
  pb::StoreInput input;
  input.mutable_columns()->Assign(options.columns.begin(), options.columns.end());
  input.set_time_zone(options.time_zone);
  input.set_kind(std::to_underlying(format.kind));
  input.set_header(format.header);
  input.set_header_must_match(format.header_must_match);
  if (format.delimiter) input.set_delimiter(*format.delimiter);
  input.set_null(format.null);
  input.set_quote(format.quote);
  input.set_escape(format.escape);
  input.set_empty_rows(std::to_underlying(format.empty_rows));
  input.set_date_format(format.date_format);
  input.set_timestamp_format(format.timestamp_format);
  input.set_encoding(format.encoding);
  if (format.decimal_comma) input.set_decimal_comma(*format.decimal_comma);
  input.set_ignore_extra_columns(format.ignore_extra_columns);
  if (format.multiline) input.set_multiline(*format.multiline);
  input.set_filename_column(format.filename_column);
  input.set_rejects_table(format.rejects_table);
  input.set_reject_limit(format.reject_limit);
  VARVE_REQUIRE(OptionsOf(input).format == format);  // Or a new option would be ignored in large loads only.
  return input;
}

pb::Written LoadFromStore(const pb::StoreInput& input, store::ObjectStore& bucket,
                          const std::filesystem::path& scratch_dir, load::Loader& loader,
                          const load::WriteTarget& target, const Cancellation& cancel) {
  const ScratchDir dir(scratch_dir);
  std::vector<store::ObjectInfo> objects;
  std::vector<load::InputFile> files;
  for (const pb::StoreInput::Object& object : input.objects()) {
    objects.push_back({object.key(), object.bytes(), object.etag()});
    files.push_back({dir.path() / std::to_string(files.size()), object.name()});
  }
  const auto add_file = [next = files.begin()](const store::ObjectInfo&) mutable {
    return File::Scratch((next++)->path);
  };
  pb::Written written;
  // An error would be taken for this worker's fault, and others would try the same.
  if (const auto changed = load::Download(bucket, objects, add_file, kBytesInFlight, cancel)) {
    written.set_changed_object(files[*changed].name);
    return written;
  }
  load::InputOptions options = OptionsOf(input);
  if (options.format.kind == CopyFormat::Kind::kIceberg) {
    load::iceberg::pb::Snapshot snapshot;
    if (!snapshot.ParseFromString(input.iceberg())) throw Error(sqlstate::kProtocolViolation, "a share is malformed");
    const auto share = load::iceberg::FetchDeletes(std::move(snapshot), bucket, dir.path(), cancel);
    if (!share) {
      written.set_changed_object(share.error());
      return written;
    }
    options.iceberg = *share;
  }
  for (const load::InputFile& file : files) written.add_fingerprints(HashBytes(load::Fingerprint(file)));
  const auto notify = [&](std::string notice) { written.add_notices(std::move(notice)); };
  load::Rejects rejects(input.reject_limit());
  if (!input.rejects_table().empty()) options.rejects = &rejects;
  const auto table_files = loader.WriteFiles(files, target, cancel, options, notify);
  for (const load::Reject& reject : rejects.Take()) {
    pb::Written::Reject& sent = *written.add_rejects();
    sent.set_file(reject.file);
    sent.set_line(reject.line);
    sent.set_cause(reject.cause);
    sent.set_content(reject.content);
  }
  written.mutable_files()->Assign(table_files.begin(), table_files.end());
  return written;
}

}  // namespace varve::exec
