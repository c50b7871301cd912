#include "store/standin/counters.h"

#include "base/error.h"
#include "store/http_client.h"
#include "store/s3_text.h"

namespace varve::store::standin {
namespace {

constexpr const char* kRoot = "Counters";
constexpr std::pair<const char*, uint64_t Counters::*> kFields[] = {{"Gets", &Counters::gets},
                                                                    {"Puts", &Counters::puts},
                                                                    {"Deletes", &Counters::deletes},
                                                                    {"DataBytesRead", &Counters::data_bytes_read},
                                                                    {"DataObjects", &Counters::data_objects}};

}  // namespace

std::string FormatCounters(const Counters& counters) {
  pugi::xml_document document;
  const pugi::xml_node root = document.append_child(kRoot);
  for (const auto& [name, field] : kFields) AddElement(root, name, counters.*field);
  return FormatXml(document);
}

Counters FetchCounters(const net::Address& address, const Credentials& credentials, Duration timeout) {
  HttpClient http({.endpoint = "http://" + address.ToString(), .credentials = credentials});
  const HttpResponse response = http.Send({.target = "/?counters="}, {.abandon_after = timeout});
  const pugi::xml_document document = ParseXml(response.body);
  const pugi::xml_node root = document.child(kRoot);
  if (!root) {
    throw Error(sqlstate::kUnavailable, "the stand-in store at {} gave no counters: {}{}", address.ToString(),
                response.failure, document.child("Error").child_value("Message"));
  }
  Counters counters;
  for (const auto& [name, field] : kFields) counters.*field = root.child(name).text().as_ullong();
  return counters;
}

}  // namespace varve::store::standin
