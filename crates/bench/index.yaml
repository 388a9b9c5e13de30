# The composite indexes that the benchmarks' queries use.
indexes:
  # mail: the newest messages in a folder.
  - kind: Message
    ancestor: yes
    properties:
      - name: folder
      - name: time
        direction: desc
  # hot: the events in a range of time.
  - kind: Event
    ancestor: yes
    properties:
      - name: start
