# Fides gives her only the fields whose categories its access policy names.
dataset:
  - fides_key: <instance_fides_key>
    name: efface
    description: A person's records and artifacts in an efface cluster.
    collections:
      - name: items
        fields:
          - name: tenant
            data_categories: [user.content]
          - name: id
            data_categories: [user.content]
          - name: kind
            data_categories: [user.content]
          - name: text
            data_categories: [user.content]
          - name: meta
            data_categories: [user.content]
      - name: person
        fields:
          - name: id
            data_categories: [user.unique_id]
            fides_meta:
              primary_key: true
