# New seeds, sorted by how they fail
