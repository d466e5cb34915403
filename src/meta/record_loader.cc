#include "meta/record_loader.h"

#include "meta/cell_checksum.h"
#include "meta/ledger_keys.h"

namespace rangewell::meta {
namespace {

constexpr int kMaxPagesInFlight = 4;
constexpr uint32_t kRecordsPerPage = 2000;
constexpr Duration kPageTimeout = 3s;
constexpr Duration kRetryAfter = 50ms;

}  // namespace

void RecordLoader::Load(uint32_t shard, std::weak_ptr<void> wanted, std::function<void(Records)> loaded) {
  ledger::Scan scan = keys::Under(keys::Records(shard));
  scan.limit = kRecordsPerPage;
  loads_.push_back(
      std::make_shared<Loading>(Loading{shard, std::move(wanted), std::move(scan), {}, std::move(loaded)}));
  StartLoads();
}

void RecordLoader::StartLoads() {
  for (; !loads_.empty() && pages_in_flight_ < kMaxPagesInFlight; loads_.pop_front()) {
    if (loads_.front()->wanted.expired()) continue;
    ++pages_in_flight_;
    ledger_.Read(loads_.front()->scan, kPageTimeout,
                 lifetime_.Guard([this, loading = loads_.front(),
                                  least = membership_.revision()](std::optional<ledger::Page> page) {
                   --pages_in_flight_;
                   if (page && page->revision < least) page.reset();  // It would lack records.
                   PageLoaded(loading, std::move(page));
                 }));
  }
}

void RecordLoader::PageLoaded(const std::shared_ptr<Loading>& loading, std::optional<ledger::Page> page) {
  if (loading->wanted.expired()) return StartLoads();
  if (!page) {
    loads_.push_front(loading);
    return retry_timer_->Set(loop_.Now() + kRetryAfter, [this] { StartLoads(); });
  }
  size_t prefix = keys::Records(loading->shard).size();
  for (const ledger::Cell& cell : page->cells) {
    wire::Record record;
    if (cell.key == keys::Sum(loading->shard)) {
      if (wire::RecordSum sum; ParseChecked(cell, sum) && sum.pool_id() == membership_.map().pool_id())
        loading->records.sum = sum.value();
    } else if (!ParseChecked(cell, record)) {
      loading->records.damaged.push_back({cell.key.substr(prefix), cell.value});
    } else if (record.pool_id() == membership_.map().pool_id()) {
      loading->records.current.emplace_back(cell.key.substr(prefix), std::move(record));
    } else {
      loading->records.leftovers.push_back(cell.key.substr(prefix));
    }
  }
  if (page->more && !page->cells.empty()) {
    loading->scan.begin = page->cells.back().key + '\0';
    loads_.push_front(loading);
  } else {
    loading->loaded(std::move(loading->records));
  }
  StartLoads();
}

}  // namespace rangewell::meta
