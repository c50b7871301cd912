#include "catalog/stored_messages.h"

#include <mutex>

#include "base/error.h"

namespace varve::catalog {

std::string Serialized(const google::protobuf::Message& message) {
  std::string bytes;
  if (message.SerializeToString(&bytes)) return bytes;
  throw Error(sqlstate::kLimitExceeded, "the metadata's {} is too large to be stored", message.GetTypeName());
}

void RequireKnownFields(const google::protobuf::Message& message) {
#ifdef __SANITIZE_THREAD__
  // The prebuilt protobuf makes descriptors at their first use, under a guard that ThreadSanitizer cannot see.
  static std::recursive_mutex first_uses;
  const std::lock_guard lock(first_uses);
#endif
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  if (!reflection.GetUnknownFields(message).empty()) {
    throw Error(sqlstate::kNotSupported, "the metadata has a {} that needs a newer Varve", message.GetTypeName());
  }
  const google::protobuf::Descriptor& type = *message.GetDescriptor();
  for (int i = 0; i < type.field_count(); ++i) {
    const google::protobuf::FieldDescriptor* field = type.field(i);
    if (field->message_type() == nullptr) continue;
    if (field->is_repeated()) {
      for (int at = 0, size = reflection.FieldSize(message, field); at < size; ++at) {
        RequireKnownFields(reflection.GetRepeatedMessage(message, field, at));
      }
    } else if (reflection.HasField(message, field)) {
      RequireKnownFields(reflection.GetMessage(message, field));
    }
  }
}

}  // namespace varve::catalog
