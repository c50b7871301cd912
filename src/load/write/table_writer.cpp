#include "load/write/table_writer.h"

namespace varve::load {

TableWriter::TableWriter(LoadSession& session, WriteResources& resources, const WriteTarget& target,
                         const std::filesystem::path& scratch_dir)
    : encoder_(session.context(), target.table.columns, scratch_dir),
      files_(session.context(), resources, target, scratch_dir, session.cancel()),
      groups_(
          resources.EncodersFor(target),
          {resources.encoder_threads, resources.encoder_bytes,
           target.table.options.file_rows() > 0 ? target.table.options.file_rows() : UINT64_MAX, !target.is_hurried},
          [this](Chunks chunks) {
            return [this, group = encoder_.Encode(std::move(chunks))](bool has_last_row_of_file) {
              files_.Append(group);
              if (has_last_row_of_file || files_.is_full()) files_.EndFile();
            };
          }) {}

std::vector<catalog::pb::NewFile> TableWriter::Finish() {
  groups_.Finish();
  return files_.Finish();
}

}  // namespace varve::load
