fleet: lab
global-store:
  members:
    - name: global-1
      cell: a
      addr: 127.209.1.3:7000
      peer: 127.209.1.3:7001
    - name: global-2
      cell: b
      addr: 127.209.9.3:7000
      peer: 127.209.9.3:7001
    - name: global-3
      cell: c
      addr: 127.209.17.3:7000
      peer: 127.209.17.3:7001
cells:
  - name: a
    store:
      members:
        - name: a-store1
          addr: 127.209.1.4:7000
          peer: 127.209.1.4:7001
        - name: a-store2
          addr: 127.209.1.5:7000
          peer: 127.209.1.5:7001
        - name: a-store3
          addr: 127.209.1.6:7000
          peer: 127.209.1.6:7001
    agents:
      - name: a-agent1
        addr: 127.209.1.7:7001
        http: 127.209.1.7:7000
      - name: a-agent2
        addr: 127.209.1.8:7001
        http: 127.209.1.8:7000
    hosts:
      - name: a-host1
        addr: 127.209.1.1:7000
        ports:
          first: 7001
          last: 16383
      - name: a-host2
        addr: 127.209.1.2:7000
        ports:
          first: 7001
          last: 16383
  - name: b
    store:
      members:
        - name: b-store1
          addr: 127.209.9.4:7000
          peer: 127.209.9.4:7001
        - name: b-store2
          addr: 127.209.9.5:7000
          peer: 127.209.9.5:7001
        - name: b-store3
          addr: 127.209.9.6:7000
          peer: 127.209.9.6:7001
    agents:
      - name: b-agent1
        addr: 127.209.9.7:7001
        http: 127.209.9.7:7000
      - name: b-agent2
        addr: 127.209.9.8:7001
        http: 127.209.9.8:7000
    hosts:
      - name: b-host1
        addr: 127.209.9.1:7000
        ports:
          first: 7001
          last: 16383
      - name: b-host2
        addr: 127.209.9.2:7000
        ports:
          first: 7001
          last: 16383
  - name: c
    store:
      members:
        - name: c-store1
          addr: 127.209.17.4:7000
          peer: 127.209.17.4:7001
        - name: c-store2
          addr: 127.209.17.5:7000
          peer: 127.209.17.5:7001
        - name: c-store3
          addr: 127.209.17.6:7000
          peer: 127.209.17.6:7001
    agents:
      - name: c-agent1
        addr: 127.209.17.7:7001
        http: 127.209.17.7:7000
      - name: c-agent2
        addr: 127.209.17.8:7001
        http: 127.209.17.8:7000
    hosts:
      - name: c-host1
        addr: 127.209.17.1:7000
        ports:
          first: 7001
          last: 16383
      - name: c-host2
        addr: 127.209.17.2:7000
        ports:
          first: 7001
          last: 16383
certs: certs
password-file: password
viewer-token-file: viewer-token
engines:
  simdb:
    command:
      - simdb
      - replica
