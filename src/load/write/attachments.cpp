#include "load/write/attachments.h"

#include "base/cause.h"
#include "catalog/files/file_checksums.h"

namespace varve::load {

catalog::pb::DataFile PutAttachment(store::ObjectStore& store, catalog::FileId id, std::string_view bytes) {
  catalog::pb::DataFile attachment;
  attachment.set_id(id);
  attachment.set_bytes(bytes.size());
  attachment.set_footer_checksum(catalog::ChecksumOf(bytes));
  store.Put(catalog::DataKey(id), bytes);
  return attachment;
}

std::string GetAttachment(store::ObjectStore& store, const catalog::pb::DataFile& attachment) {
  std::string bytes;
  try {
    if (attachment.bytes() != 0) bytes = store.GetRange(catalog::DataKey(attachment.id()), {0, attachment.bytes()});
  } catch (const Error& error) {
    throw OfDataFile(error, attachment.id());
  }
  if (!catalog::Matches(bytes, attachment.footer_checksum()))
    throw catalog::Damaged(attachment, "its checksum differs");
  return bytes;
}

}  // namespace varve::load
