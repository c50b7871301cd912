#include "sql/run/short/states.h"

#include <duckdb/storage/buffer_manager.hpp>

#include <ranges>

namespace varve::sql::short_run {
namespace {

duckdb::Vector VectorOver(std::span<duckdb::data_ptr_t> addresses) {
  return {duckdb::LogicalType::POINTER, reinterpret_cast<duckdb::data_ptr_t>(addresses.data())};
}

}  // namespace

States::States(duckdb::ClientContext& connection, const duckdb::AggregateFunction& function, duckdb::FunctionData* data)
    : function_(function), arena_(duckdb::BufferAllocator::Get(connection)), input_(data, arena_) {}

States::~States() {
  if (function_.destructor == nullptr) return;
  for (const auto some : std::views::chunk(states_, STANDARD_VECTOR_SIZE)) {
    duckdb::Vector addresses = VectorOver(some);
    function_.destructor(addresses, input_, some.size());
  }
}

void States::GrowTo(size_t count) {
  const size_t bytes = function_.state_size(function_);
  while (states_.size() < count) function_.initialize(function_, states_.emplace_back(arena_.AllocateAligned(bytes)));
}

std::vector<duckdb::data_ptr_t> States::AddressesOf(Numbers numbers) const {
  return {std::from_range, std::views::transform(numbers, [&](duckdb::sel_t number) { return states_[number]; })};
}

void States::Update(duckdb::DataChunk& arguments, Numbers numbers) {
  std::vector<duckdb::data_ptr_t> addresses = AddressesOf(numbers);
  duckdb::Vector targets = VectorOver(addresses);
  function_.update(arguments.data.data(), input_, arguments.ColumnCount(), targets, numbers.size());
}

void States::Combine(Numbers sources, Numbers targets) {
  std::array addresses{AddressesOf(sources), AddressesOf(targets)};
  std::array vectors{VectorOver(addresses[0]), VectorOver(addresses[1])};
  function_.combine(vectors[0], vectors[1], input_, sources.size());
}

void States::Finalize(size_t first, size_t count, duckdb::Vector& results, size_t offset) {
  duckdb::Vector addresses = VectorOver(std::span(states_).subspan(first, count));
  function_.finalize(addresses, input_, results, count, offset);
}

}  // namespace varve::sql::short_run
