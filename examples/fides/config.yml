# A connector for Fides that calls `efface bridge fides`. See docs/bridge.md.
saas_config:
  fides_key: <instance_fides_key>
  name: efface
  type: efface
  description: Erases a person from an efface cluster, or reads her data.
  version: 1.0.0

  connector_params:
    - name: domain
      label: The bridge's host and port
    - name: secret
      label: The bridge's secret
      sensitive: true

  client_config:
    protocol: https
    host: <domain>
    authentication:
      strategy: bearer
      configuration:
        token: <secret>

  test_request:
    method: GET
    path: /test

  endpoints:
    - name: items
      requests:
        read:
          method: POST
          path: /access
          body: &person |
            {"privacy_request_id": "<privacy_request_id>", "email": "<email?>", "phone_number": "<phone_number?>"}
          param_values: &identities
            - name: email
              identity: email
            - name: phone_number
              identity: phone_number
          data_path: rows

    # With no `read`, Fides sends one `delete` for the person, and not one for each row.
    - name: person
      requests:
        delete:
          method: POST
          path: /erasure
          body: *person
          param_values: *identities
          headers:
            - name: reply-to
              value: <reply_to>
            - name: reply-to-token
              value: <reply_to_token>
          async_config:
            strategy: callback
