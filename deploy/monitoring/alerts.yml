# Each alert names its section of docs/troubleshoot.md.
groups:
  - name: sixfold
    rules:
      - alert: SixfoldServerDown
        expr: up{job="sixfold-server"} == 0 or sixfold_server_working == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The server at {{ $labels.instance }} is down or does not work. One more failure in its set would stop writes."
          runbook: A dead server
      - record: set:sixfold_server_working:count
        expr: count by (set) (sixfold_server_info unless on (instance) sixfold_server_working == 0)
      - alert: SixfoldSetCannotWrite
        # A server that is up does not count if it takes no part, or if its disk fails. A set with no working server has
        # no series to count. It shows as six targets more than the other sets explain.
        expr: |
          set:sixfold_server_working:count < 5
          or 0 * (count(up{job="sixfold-server"}) / 6 - (count(set:sixfold_server_working:count) or vector(0)) >= 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ with $labels.set }}Set {{ . }}{{ else }}A set{{ end }} has {{ $value }} working servers. Writes need 5, and reads 4."
          runbook: A dead server
      - alert: SixfoldSetHasLostData
        expr: sum by (set) (sixfold_server_lost_data * on (instance) group_left (set) sixfold_server_info) >= 2
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} servers of set {{ $labels.set }} have lost data. Two stop writes, and three stop reads."
          runbook: Several servers have lost data
      - alert: SixfoldSetIsNotAdmitted
        expr: max by (set) (sixfold_server_admitted * on (instance) group_left (set) sixfold_server_info) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Set {{ $labels.set }} has gone back in time and is being mended, or cannot reach another set to tell."
          runbook: Restoring a set
      - alert: SixfoldSetIsFull
        expr: max by (set) (sixfold_server_full * on (instance) group_left (set) sixfold_server_info) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Set {{ $labels.set }} has no room for new data."
          runbook: A full volume
      - alert: SixfoldFilesAreDamaged
        expr: max by (set) (sixfold_server_damaged_inodes * on (instance) group_left (set) sixfold_server_info) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} files of set {{ $labels.set }} are beyond repair."
          runbook: Several servers have lost data
      - alert: SixfoldDiskHangs
        expr: sixfold_server_sync_seconds >= 5
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "A sync at {{ $labels.instance }} has lasted {{ $value | humanizeDuration }}."
          runbook: A dead disk
      - alert: SixfoldHealingIsSlow
        expr: sixfold_server_in_sync == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The server at {{ $labels.instance }} has been behind the others for half an hour."
          runbook: A dead disk
      - alert: SixfoldDiskIsDamaged
        expr: increase(sixfold_store_damaged_fragments_total[1h]) > 0 or sixfold_server_damaged_store > 0
        labels: {severity: warning}
        annotations:
          summary: "Data at {{ $labels.instance }} has failed its checksum. It is rebuilt, but the disk is suspect."
          runbook: A dead disk
      - alert: SixfoldCopyIsKept
        expr: sixfold_server_kept_copies > 0
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "The server at {{ $labels.instance }} still has a copy from before a salvage, which keeps the room of deleted files."
          runbook: Taking a salvage back
      - alert: SixfoldDiskIsSlow
        expr: rate(sixfold_server_flush_seconds_sum[5m]) / rate(sixfold_server_flush_seconds_count[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A flush at {{ $labels.instance }} takes {{ $value | humanizeDuration }}."
          runbook: A dead disk
      - alert: SixfoldCommitIsDisputed
        expr: sixfold_server_disputed > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The set of {{ $labels.instance }} has stopped, because one server has a change that the others lack."
          runbook: A disputed change
      - alert: SixfoldDiskIsNearlyFull
        expr: sixfold_server_free_bytes / sixfold_server_disk_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk at {{ $labels.instance }} has {{ $value | humanizePercentage }} left."
          runbook: A full volume
      - alert: SixfoldSnapshotsWereDeleted
        expr: increase(sixfold_client_snapshots_deleted_for_room_total[1d]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The server at {{ $labels.instance }} has deleted scheduled snapshots for room. sixfold status names them."
          runbook: A full volume
      - alert: SixfoldScheduleHasStopped
        expr: max(increase(sixfold_client_schedule_stops_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "The schedule takes no snapshots. It needs five servers of each set, and room on them."
          runbook: A full volume
      - alert: SixfoldFlashIsNearlyFull
        expr: sixfold_server_flash_free_bytes / sixfold_server_flash_bytes < 0.1 and on (instance) sixfold_drive_bytes
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The flash at {{ $labels.instance }} has {{ $value | humanizePercentage }} left, so small files move to its drives."
          runbook: A drive fails, or the flash fills
      - alert: SixfoldDriveHasFailed
        expr: sixfold_drive_failed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Drive {{ $labels.drive }} at {{ $labels.instance }} is missing, hangs, or has failed a write."
          runbook: A drive fails, or the flash fills
      - alert: SixfoldProgramsGetErrors
        expr: increase(sixfold_mount_failures_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Programs at {{ $labels.instance }} get errors. The mount's log names the files and the cause."
          runbook: First steps
      - alert: SixfoldProgramsWait
        expr: histogram_quantile(0.99, sum by (le) (rate(sixfold_mount_latency_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One request in a hundred takes more than {{ $value | humanizeDuration }}."
          runbook: A slow file
      - alert: SixfoldMountHangs
        expr: sixfold_mount_oldest_request_seconds > 30
        labels: {severity: critical}
        annotations:
          summary: "A program at {{ $labels.instance }} has been waiting for {{ $value | humanizeDuration }}."
          runbook: A stuck or dead mount
      - alert: SixfoldMountIsSilent
        expr: up{job="sixfold-mount"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The mount at {{ $labels.instance }} has stopped, or its machine is off."
          runbook: A stuck or dead mount
      - alert: SixfoldMountIsCutOff
        expr: sixfold_mount_lost_lock_holders > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Every call at {{ $labels.instance }} fails, until {{ $value }} processes let go of a lost file lock."
          runbook: A mount that a lost lock has cut off
